# An empty library spent the initial cover

**Found by** a tester that is a language model, in the source of an earlier fix.

**How it showed.** A phone without ratings sent 16 cover rows as its library, and then had no initial cover in its next sessions.

**Cause.** The initial cover counted rows.

**Fix.** It counts the sessions that have sent cover.

**Test.** `an_empty_library_does_not_use_up_the_initial_cover`.

# A drain waited beside hung disks and named no cause

**Found by** a tester, which is a language model.

**How it showed.** With 2 of 3 disks hung, `duet drain` still waited after 45 s, and showed only a number of files.

**Cause.** The command explained a wait only by cordons and full disks. If most disks hang, none is slower than the others, so no worker is cordoned.

**Fix.** The progress line names each worker whose disk operation has lasted 5 s.

**Cost.** None.

**Test.** `only_hung_disks_are_named`, which covers only the text.

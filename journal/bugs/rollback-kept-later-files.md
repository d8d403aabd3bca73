# The way back to 0.3.0 kept a later file

**Found by** a tester that is a language model, on real processes.

**How it showed.** Backups were copied over the workers' directories, and the three files that the changelog named were removed. 0.3.0 then signed no block.

**Cause.** The list omitted the later `release-v1-*`, which rightly stops a ledger that lacks a released list.

**Fix.** The changelog says to replace each directory with its backup. The tester's control run did that, and published. Only text changed, so there is no test.

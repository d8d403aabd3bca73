# Two hung disks delayed publication by 25 s

**Found by** a tester that is a language model, on real processes.

**How it showed.** The disks of two of the leader's four workers hung, and both were cordoned after 3 s. With 60,000 rows no version was published for 24 to 25 s, and
uploads were refused. No data was lost. Stopping the same two workers left a gap of 3 s.

**Cause.** A read asked each cordoned holder in turn, for 4 s each, and the other operator only afterwards. Every read of a blob with both copies on those disks took 8 s,
and a build needs several in sequence.

**Fix.** A read first tries the nodes that are not cordoned. It then asks the cordoned holders and the other operator at the same time, and takes the first verified
answer. In three runs of the tester's script, two with 60,000 rows and one with 30,000, the longest gap was 3.5 to 3.8 s.

**Cost.** A blob whose holders are all cordoned can cross the link between the operators although one of them could have sent it.

**Test.** `workers_with_hung_disks_delay_no_round`. Without the fix a sealed round waits for 17 s.

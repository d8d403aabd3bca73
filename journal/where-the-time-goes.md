# Where a round's time goes

## The question

The brief's round takes 36 s on 276 cores, and one machine cannot hold it. Which machines wait, for what, and who is last in each phase? Only the
reference fleet has its sums over 33 workers and its network cost, so nothing smaller answers this.

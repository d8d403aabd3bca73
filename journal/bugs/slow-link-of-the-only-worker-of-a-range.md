# A slow link of the only worker of a range

## The problem

In one seed of the seeded simulation, the leader had three workers and three ranges, and one worker's card dropped to 62.5 KB/s. The publication waited for over 10 s.
The worker missed its transfer lease after 2.8 s and again after 7.7 s, and was cordoned only after 9.5 s, when its pings failed.

## The cause

The transfers were too small for a rate. Without a recent rate, a missed transfer lease [moves the accumulator](../leases.md), and fast reads from the next worker confirm the cordon.
The range had no next worker. The slow worker got its own batches back, which measured no other link, ended its lease and doubled the next time limit.

## The fix

If the holder is the only active worker of its range, and no transfer between two other workers is slow, it is cordoned when its accumulator would move. Its range then goes to another worker, as after a stalled first pass.

The cost: if every card is slow and all slow transfers involve that worker, it is cordoned although the others are no faster. Requiring a recent fast transfer among the others would avoid that,
but would keep the delay whenever they have exchanged nothing. That was rejected by reasoning.

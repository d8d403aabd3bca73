# The round on separate machines

## The question

On 32 cores, 4 workers for each operator with roles and 70 ms between them leave no core idle. That machine cannot show what limits a 4-core worker that has
its own network card and disk, which is where 0.4.0 left over half of the cores idle. Nor can it show how long 160 MB accumulators take between machines.

The smallest cluster that can has 8 such workers for each operator, and rounds of 50,000, so that each worker has the load that it has among 33.

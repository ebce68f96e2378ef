# Where the time goes

A model ran and analysed these runs.

## Questions for separate machines

1. On three 4-core servers, the Commons had a revocation p99 of 168 ms, and one machine shows 20 to 40. What do the slowest 1% wait for: a core, the disk, the network, or the product's own coordination?
2. Ten times the Commons does not fit on one machine. What do its slowest revocations and publications wait for, and does it survive the leader's crash again?

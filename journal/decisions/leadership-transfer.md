# Leadership transfer on SIGTERM

A leader that just exited cost every consent write an election timeout, once per rolling restart. It now asks
Raft to transfer leadership to the reachable voter with the longest log, keeps serving until it knows the new
leader (at most 1.5 s), and only then drains.

One client wrote every 10 ms through a follower while the leader was stopped. The two signals alternated, on a loaded machine.

| Signal | Slowest write in each of five runs |
| --- | --- |
| SIGKILL, so an election | 336, 368, 343, 323, 344 ms |
| SIGTERM with the transfer | 13, 21, 25, 14, 14 ms |

The slowest write of a whole rolling restart is still 0.5 to 0.6 s. That matches the client's retry delay of 100 to 500 ms,
which follows a refusal by the replica that is stopping or starting.

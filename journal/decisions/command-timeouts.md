# The command line's timeout

## Problem

`--timeout` was a deadline of 10 s on a command's calls. On a link with a round trip of 3 s, the first call alone needs 9 s: TCP, TLS and the request.
A 24 KB model at 64 kbit/s failed under any timeout below its 3 s of transfer, although bytes arrived all the time.

## Options

| Option | Verdict |
| --- | --- |
| A longer deadline | A 64 MiB model needs 2.3 hours at 64 kbit/s. Nobody waits that long to learn that the cluster is down. |
| Restart the timer at each byte | A replica without a majority answers every attempt, so the command would never end. |
| **End at a failed attempt, once none has succeeded for the timeout** | Chosen. The client library already fails an attempt that stalls, so the command needs no second measure of progress. |

Only the chosen option was built. Its cost is that a command can outlast `--timeout` by one attempt's timeout.

## Measurements

One run of each command with default flags, against three replicas behind `internal/slowlink` with a round trip of 3 s and 64 kbit/s. All exited with 0.

| Command | Seconds |
| --- | --- |
| `status`, `credential issue`, `patient audit` | 18 each |
| `patient revoke`, by a study name that needs a lookup | 31 |
| `patient fhir` | 32 |
| `patient grant` | 40 |
| `model get`, 204 KB | 51 |
| `study create`, 204 KB, with the approval | 62 |
| `ledger export`, 1,689 records | 64 |
| `backup` of those, with the models | 107 |

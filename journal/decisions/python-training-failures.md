# Failures of Python training code in a private study

A private study's device uploads zeros when training fails, so that participation does not depend on the records. Two cases broke that rule's purpose.

## A `fit` that holds the GIL

The thread that waits for the deadline cannot run during a long call into an extension. Such a device uploaded nothing.

| Option | Result |
| --- | --- |
| Run `fit` in a forked process | Not built. A client loses its state between rounds, and CUDA and OpenMP do not survive a fork. |
| Fork a process that only uploads | Not built. It inherits file locks, sockets, and mutexes that other threads hold. |
| Start an interpreter with the signed zeros | Chosen. It sleeps until 10 s before the deadline, and only then imports the library. It checks the stored mandate before it sends. |

After the training deadline the parent sends only the same zeros, so the two never conflict.

## Defects of the code

A result of Flower's `to_client()` raised a `TypeError` in every round, and spent the whole budget on zeros.

- Stopping after any error, or after several equal ones, would let a model that fails on certain records reveal them.
- Checks before the first round miss clients that `build_client` creates from the data.
- Built and removed: errors of names, imports and interfaces uploaded nothing, until the process's first good result. A model can steer
  certain records into a branch with a misspelled name, and a device with execution windows starts a new process each time.
- Chosen: only the checks of the interface upload nothing and cost nothing. They precede `fit`, so the model's values cannot affect them.

The price is that a misspelled name spends budget on zeros, with its traceback in the log of every round.

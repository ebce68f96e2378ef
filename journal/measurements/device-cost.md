# What an update costs a device

Each device was one process with the shipped library and a trainer that scales the parameters. It took part in a private study with 30 s rounds on `fedfence up`,
through its own TCP relays, which counted connections and TLS bytes to all servers. CPU time is the process's clock from one accepted update to the next,
so it includes waiting and excludes start-up. The devices ran side by side on a saturated machine. Each CPU figure is the mean of five updates in one run.

| Device | CPU ms, 1,000 parameters | CPU ms, a million parameters |
| --- | --- | --- |
| Go | 5.1, 5.9 | 51, 51 |
| Python before | 88, 84 | 238, 205 |
| Python with the cached mandate | 23 | 135 |
| Python, also encoding in place | 23, 22 | 59, 53 |

An update takes one connection. Go sends 3,149 bytes and Python 3,268 for the small model, and both receive 5,080. For the large model both send 2.00 MB and receive 4.01 MB.
There, devices of both languages also got `round_closed` refusals, each of which costs a connection. Within the measured updates Go had 1.0 connections per update, and Python 1.4 to 2.4.
The refusals came at round boundaries; the devices were [early](../decisions/full-cohorts.md#what-each-mechanism-gains).

**The worst gap was waiting.** Python parsed and verified the identity file twice a second, to see a revocation by another process. It now compares the file's bytes
with those that it verified. A modification time would be cheaper, but can miss a change. Python still polls, and Go does not.

**Encoding** made several float64 copies of the model. It now works in place, and quantizes in chunks. Alone, a million parameters took 37 to 51 ms and 48 to 56 MB before, and take 20 to 28 ms and 16 MB.

## PyTorch

A network with a convolution and three batch normalization layers was saved with `safetensors.torch.save_file`, as float32 and as bfloat16, and trained by three PyTorch 2.10 clients in a study without privacy.
They returned a list of tensors that require gradients, a `state_dict`, and NumPy arrays. Every version loaded with `strict=True`, and every tensor, statistics and counters included,
was within 1e-5 of the clients' weighted mean (relative above 1). Accuracy on new synthetic records reached 0.92 to 0.94 in four to six versions.

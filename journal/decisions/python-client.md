# The Python device library

It had to run existing Flower code unchanged, and enforce the mandate as the Go library does.

## Who holds the data

A Flower client loads its own data, so a library cannot hide a field from it. Refusing such clients would
defeat the purpose. There are two constructors: one builds the client in each round from exactly the round's
fields, and one takes a finished client with a declaration of its fields, and calls it only if the round asks for all.

## State

The Go library keeps a patient's state in memory and saves copies. The Python library reads the identity file
for every decision, and locks it only while it changes it. A revocation by the command line therefore stops a
running Python device, and a grant that is retrying does not delay a revocation. A revocation that cannot be
saved is kept in memory and sent anyway.

## Dependencies

Connect's JSON form and `http.client` replace gRPC and generated code. Only a rejection's detail is Protobuf,
and a loop over its varints reads it. The `safetensors` package was not used: it sorts tensors by name, while
Flower clients match arrays to layers by position.

## What a PyTorch client showed

A network with batch normalization returns its batch count as an int64 array. That grows by the number of local
steps, so it would be most of the update's norm, and clipping would shrink the real change by the same factor
without any message. Integer arrays now have a delta of 0, and each outcome reports the norm.

Three such clients trained through a paused and then killed aggregator, and a killed ledger leader. A revocation sent
right after the leader's kill was acknowledged in 0.31 s, and its accepted update was excluded. Flower itself was not installed.

## What the protocol page lacked

Enrollment; that a rejection's detail is base64 without padding, with its field numbers; how to tell a conflict
with one's own lost grant; the exact rounding of a clipped update; and vectors for P-256 and for an assignment.

// Package mobile is the library that an Android or iOS app embeds with gomobile bind. It is a
// linked device: the patient signs in the portal, and the app trains in its execution windows.
//
// An app makes one [Device] per process, with a [Signer] for its keystore and its data: samples after [Device.OpenSamples], or a [RecordSource].
// Its background task runs a [Session], and schedules the next from the result. Methods that
// use the network or the disk block, so call them off the main thread. Durations are in milliseconds.
package mobile

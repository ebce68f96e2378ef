package protocol

// WaitHeader is an HTTP header of the control API. With the value "1", a replica that reaches no majority keeps
// a consent write until a majority returns or the client closes the connection, instead of answering unavailable.
const WaitHeader = "Fedfence-Wait"

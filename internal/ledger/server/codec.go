package server

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxRequestValueCount bounds the fields and list elements of a request, at all
// depths. The size limit does not: an empty element has 2 bytes, and decodes to about 90.
// The largest valid batch has 3,000 values.
const maxRequestValueCount = 10_000

var errTooManyValues = fmt.Errorf("request has more than %d fields and list elements", maxRequestValueCount)

// limitRequestValues replaces each of Connect's codecs with one that counts values before it decodes.
func limitRequestValues() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(binaryCodec{}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
}

type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, destination any) error {
	message := destination.(proto.Message)
	// A value has at least 2 bytes, so a small request needs no count.
	if len(data) > 2*maxRequestValueCount && countBinaryValues(data, message.ProtoReflect().Descriptor(), 0) > maxRequestValueCount {
		return errTooManyValues
	}
	return proto.Unmarshal(data, message)
}

// countBinaryValues adds the values in data to count. It stops above the limit,
// and at malformed data, where decoding fails too.
func countBinaryValues(data []byte, descriptor protoreflect.MessageDescriptor, count int) int {
	for count <= maxRequestValueCount {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		count++
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tagSize:])
			count = countBinaryValues(content, field.Message(), count)
		}
		data = data[size:]
	}
	return count
}

// jsonCodec is its own name, of which Connect has two.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, destination any) error {
	// Every value follows one of these characters. Those in strings count too, but the
	// text of a valid request is shorter than the limit, and base64 has none.
	if bytes.Count(data, []byte(","))+bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) > maxRequestValueCount {
		return errTooManyValues
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, destination.(proto.Message))
}

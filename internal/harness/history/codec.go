package history

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
)

var errTruncatedEvent = errors.New("event is truncated")

// codec encodes or decodes the events of one block. Each event lists its fields
// once, for both directions. After the first error, decoding yields zero values.
type codec struct {
	isDecoding bool
	// formatVersion selects the fields of an event.
	formatVersion uint8
	// data is the output so far, or the remaining input.
	data []byte
	// previousTime is the base of the next time, which is stored as a difference.
	previousTime Time
	// strings interns decoded strings, of which a block has few distinct ones.
	strings map[string]string
	err     error
}

func (c *codec) recordError(err error) {
	if c.err == nil {
		c.err = err
	}
	c.data = nil
}

func codeInteger[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](c *codec, field *T) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*field))
		return
	}
	value, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.recordError(errTruncatedEvent)
		return
	}
	if uint64(T(value)) != value {
		c.recordError(fmt.Errorf("value %d overflows its field", value))
		return
	}
	*field, c.data = T(value), c.data[size:]
}

func (c *codec) codeBool(field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	if codeInteger(c, &value); c.isDecoding {
		*field = value != 0
	}
}

func (c *codec) codeTime(field *Time) {
	difference := int64(*field - c.previousTime)
	zigzag := uint64(difference<<1 ^ difference>>63)
	if codeInteger(c, &zigzag); c.isDecoding {
		*field = c.previousTime + Time(int64(zigzag>>1)^-int64(zigzag&1))
	}
	c.previousTime = *field
}

// codeLength codes a number of elements, each of which takes at least one byte.
func (c *codec) codeLength(length int) int {
	value := uint64(length)
	if codeInteger(c, &value); c.isDecoding && value > uint64(len(c.data)) {
		c.recordError(errTruncatedEvent)
		return 0
	}
	return int(value)
}

// codeBytes decodes to a slice that aliases the block.
func (c *codec) codeBytes(field *[]byte) {
	length := c.codeLength(len(*field))
	if !c.isDecoding {
		c.data = append(c.data, *field...)
	} else if length > 0 {
		*field, c.data = c.data[:length:length], c.data[length:]
	}
}

func (c *codec) codeArray(field []byte) {
	switch {
	case !c.isDecoding:
		c.data = append(c.data, field...)
	case len(c.data) < len(field):
		c.recordError(errTruncatedEvent)
	default:
		c.data = c.data[copy(field, c.data):]
	}
}

func (c *codec) codeString(field *string) {
	length := c.codeLength(len(*field))
	if !c.isDecoding {
		c.data = append(c.data, *field...)
		return
	}
	value, ok := c.strings[string(c.data[:length])]
	if !ok {
		value = string(c.data[:length])
		c.strings[value] = value
	}
	*field, c.data = value, c.data[length:]
}

// resizeSlice codes the length of a slice, and allocates it when decoding.
func resizeSlice[T any](c *codec, field *[]T) {
	if length := c.codeLength(len(*field)); c.isDecoding && length > 0 {
		*field = make([]T, length)
	}
}

func (c *codec) codeStrings(field *[]string) {
	resizeSlice(c, field)
	for i := range *field {
		c.codeString(&(*field)[i])
	}
}

// codeMessage codes a Protobuf message that may be nil.
func codeMessage[T any, P interface {
	*T
	proto.Message
}](c *codec, field *P) {
	isPresent := *field != nil
	if c.codeBool(&isPresent); !isPresent {
		return
	}
	var data []byte
	var err error
	if c.isDecoding {
		c.codeBytes(&data)
		*field = new(T)
		err = proto.Unmarshal(data, *field)
	} else {
		data, err = proto.Marshal(*field)
		c.codeBytes(&data)
	}
	if err != nil {
		c.recordError(err)
	}
}

func (c *codec) encodeEvent(event Event) {
	c.formatVersion, c.data = FormatVersion, append(c.data, byte(event.getKind()))
	event.codeFields(c)
}

func decodeEvents(data []byte, formatVersion uint8) ([]Event, error) {
	c := codec{isDecoding: true, formatVersion: formatVersion, data: data, strings: make(map[string]string)}
	var events []Event
	for len(c.data) > 0 {
		eventKind := int(c.data[0])
		if eventKind >= len(kinds) {
			return nil, fmt.Errorf("event has the unknown kind %d", eventKind)
		}
		c.data = c.data[1:]
		event := kinds[eventKind].newEvent()
		event.codeFields(&c)
		events = append(events, event)
	}
	return events, c.err
}

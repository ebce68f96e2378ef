package schema

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Errors that callers test with errors.Is.
var (
	ErrNotFound = errors.New("not found")
	// ErrCorrupt means that stored data is damaged.
	ErrCorrupt = errors.New("ledger state is corrupt")
)

// NewRowError names only the table, because keys and values identify patients.
func NewRowError(t Table, problem string) error {
	return fmt.Errorf("%w: a row of table %q is %s", ErrCorrupt, byte(t), problem)
}

func NewMalformedRowError(t Table) error { return NewRowError(t, "malformed") }

// ReadRow passes the row's value, which is valid only during the call, to parse.
// It returns ErrNotFound if there is no row.
func ReadRow(reader pebble.Reader, k Key, parse func(value []byte) error) error {
	value, closer, err := reader.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return ErrNotFound
	}
	if err != nil {
		return err
	}
	return errors.Join(parse(value), closer.Close())
}

// ReadRequiredRow is ReadRow for a row whose absence is corruption.
func ReadRequiredRow(reader pebble.Reader, k Key, parse func(value []byte) error) error {
	err := ReadRow(reader, k, parse)
	if errors.Is(err, ErrNotFound) {
		return NewRowError(Table(k[0]), "missing")
	}
	return err
}

// ErrStopScan ends a scan without an error.
var ErrStopScan = errors.New("stop scan")

// ScanRows visits the rows from start up to, but excluding, end. The arguments
// of visit are valid only during the call.
func ScanRows(reader pebble.Reader, start, end Key, visit func(k Key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if errors.Is(err, ErrStopScan) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}

func ScanPrefix(reader pebble.Reader, prefix Key, visit func(k Key, value []byte) error) error {
	return ScanRows(reader, prefix, prefix.GetPrefixEnd(), visit)
}

// AppendMessage serializes a message whose strings are known to be valid UTF-8.
func AppendMessage(out []byte, message proto.Message) []byte {
	out, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(out, message)
	if err != nil {
		panic(fmt.Sprintf("serialize validated %T: %v", message, err))
	}
	return out
}

func ParseMessage(t Table, value []byte, message proto.Message) error {
	if proto.Unmarshal(value, message) != nil {
		return NewMalformedRowError(t)
	}
	return nil
}

func ReadMessage(reader pebble.Reader, k Key, message proto.Message) error {
	return ReadRequiredRow(reader, k, func(value []byte) error { return ParseMessage(Table(k[0]), value, message) })
}

// CopyShallow returns a message that shares the values of its fields with message, which may be nil.
func CopyShallow[M proto.Message](message M) M {
	source := message.ProtoReflect()
	if !source.IsValid() {
		return message
	}
	copied := source.New()
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	copied.SetUnknown(source.GetUnknown())
	return copied.Interface().(M)
}

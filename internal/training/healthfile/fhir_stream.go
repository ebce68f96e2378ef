package healthfile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// bundleEntry is an element of a Bundle. A resource outside a bundle has only Resource.
type bundleEntry struct {
	FullURL  string          `json:"fullUrl"`
	Resource json.RawMessage `json:"resource"`
	Request  struct {
		Method string `json:"method"`
		URL    string `json:"url"`
	} `json:"request"`
}

// resourceStream reads a sequence of JSON resources, and of each bundle one entry at a time.
type resourceStream struct {
	decoder *json.Decoder
	source  io.Reader
	visit   func(bundleEntry) error
	// readSize counts all bytes.
	readSize int64
	streamPosition
}

// streamPosition is where the current value begins.
type streamPosition struct {
	file        inputFile
	valueOffset int64
	// entryNumber counts from 1 within a bundle's entries, and is 0 elsewhere.
	entryNumber int
}

func (s *resourceStream) Read(buffer []byte) (int, error) {
	if s.readSize-s.valueOffset > maxElementSize {
		return 0, errTooLarge
	}
	size, err := s.source.Read(buffer)
	s.readSize += int64(size)
	return size, err
}

// visitResources adds to an error the line at which its entry or resource begins.
func (i *importer) visitResources(file inputFile, visit func(bundleEntry) error) error {
	return file.readText(i.ctx, func(reader *bufio.Reader) (err error) {
		s := &resourceStream{source: reader, visit: visit, streamPosition: streamPosition{file: file}}
		s.decoder, i.stream = json.NewDecoder(s), s
		for err == nil && s.decoder.More() {
			err = s.readResource()
		}
		if err == nil {
			s.valueOffset = s.decoder.InputOffset()
			if _, err = s.decoder.Token(); errors.Is(err, io.EOF) {
				return nil
			}
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = errors.New("the file is truncated")
		}
		return i.locateError(s.streamPosition, err)
	})
}

// locateError adds the line and the entry to err.
func (i *importer) locateError(position streamPosition, err error) error {
	if position.entryNumber > 0 {
		err = fmt.Errorf("entry %d: %w", position.entryNumber, err)
	}
	return fmt.Errorf("line %d: %w", i.findLine(position.file, position.valueOffset), err)
}

// findLine returns the line of the first value at or after offset. After an error, it is the last line that was readable.
func (i *importer) findLine(file inputFile, offset int64) (line int) {
	line = 1
	_ = file.readText(i.ctx, func(reader *bufio.Reader) error {
		for ; ; offset-- {
			character, err := reader.ReadByte()
			if err != nil || offset <= 0 && !bytes.ContainsRune([]byte(", \t\r\n"), rune(character)) {
				return err
			} else if character == '\n' {
				line++
			}
		}
	})
	return line
}

func (s *resourceStream) readDelimiter(expected json.Delim) error {
	token, err := s.decoder.Token()
	if err == nil && token != expected {
		err = fmt.Errorf("the JSON lacks %q: %w", expected.String(), errUnknownFormat)
	}
	return err
}

func (s *resourceStream) readResource() error {
	offset, members := s.decoder.InputOffset(), map[string]json.RawMessage{}
	s.valueOffset = offset
	err := s.readDelimiter('{')
	for err == nil && s.decoder.More() {
		var key json.Token
		var value json.RawMessage
		if key, err = s.decoder.Token(); err == nil && key == "entry" {
			err = s.readEntries()
		} else if err == nil {
			err = s.decoder.Decode(&value)
			members[fmt.Sprint(key)] = value
		}
	}
	if err == nil {
		err = s.readDelimiter('}')
	}
	if err != nil {
		return err
	}
	if s.valueOffset = offset; members["resourceType"] == nil {
		return fmt.Errorf("the JSON object has no resourceType: %w", errUnknownFormat)
	}
	resource, err := json.Marshal(members)
	if err == nil {
		err = s.visit(bundleEntry{Resource: resource})
	}
	return err
}

func (s *resourceStream) readEntries() error {
	if err := s.readDelimiter('['); err != nil {
		return err
	}
	for s.decoder.More() {
		var entry bundleEntry
		s.entryNumber, s.valueOffset = s.entryNumber+1, s.decoder.InputOffset()
		if err := s.decoder.Decode(&entry); err != nil {
			return err
		}
		if err := s.visit(entry); err != nil {
			return err
		}
	}
	s.entryNumber, s.valueOffset = 0, s.decoder.InputOffset()
	return s.readDelimiter(']')
}

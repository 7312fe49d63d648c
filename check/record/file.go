package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "harborlane.example/spliced/proto/spliced/v1" // registers the API's messages
)

const version = 3

type header struct {
	Version int
	*Record
}

type line struct {
	*Call
	Sent json.RawMessage
	Got  json.RawMessage `json:",omitempty"`
}

// Parse reads the JSON of the API's message with that name, such as "KeysendResponse".
func Parse(name string, text []byte) (proto.Message, error) {
	kind, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("spliced.v1." + name))
	if err != nil {
		return nil, fmt.Errorf("message %q: %w", name, err)
	}
	m := kind.New().Interface()
	return m, protojson.Unmarshal(text, m)
}

// Write writes the record as JSON lines: first all but the calls, then one call a line.
func (r *Record) Write(w io.Writer) error {
	buffer := bufio.NewWriter(w)
	out := json.NewEncoder(buffer)
	if err := out.Encode(header{version, r}); err != nil {
		return err
	}
	for _, c := range r.Calls {
		l := line{Call: c}
		var err error
		if l.Sent, err = protojson.Marshal(c.Request); err == nil && c.OK() {
			l.Got, err = protojson.Marshal(c.Response)
		}
		if err == nil {
			err = out.Encode(l)
		}
		if err != nil {
			return fmt.Errorf("call %v: %w", c, err)
		}
	}
	return buffer.Flush()
}

// Read reads what Write wrote.
func Read(from io.Reader) (*Record, error) {
	in := json.NewDecoder(from)
	h := header{Record: &Record{}}
	if err := in.Decode(&h); err != nil {
		return nil, fmt.Errorf("line 1: %w", err)
	}
	if h.Version != version || len(h.Tips) == 0 {
		return nil, fmt.Errorf("line 1: not a record of version %d with a chain", version)
	}
	for {
		l := line{Call: &Call{}}
		err := in.Decode(&l)
		if errors.Is(err, io.EOF) {
			return h.Record, nil
		}
		if err == nil {
			l.Request, err = Parse(l.Method+"Request", l.Sent)
		}
		if err == nil && l.OK() {
			l.Response, err = Parse(l.Method+"Response", l.Got)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(h.Calls)+2, err)
		}
		h.Calls = append(h.Calls, l.Call)
	}
}

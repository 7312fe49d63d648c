package mobile

import (
	"context"

	"google.golang.org/protobuf/proto"
)

// Stream is the answers of SubscribeEvents, ExportBooks or Backup. The app reads them at its own pace, on a thread of its own.
type Stream struct {
	messages chan proto.Message
	// err is set before messages is closed.
	err    error
	cancel context.CancelFunc
}

// Open begins a stream, with a request in JSON.
func (n *Node) Open(method, request string) (*Stream, error) {
	ctx, cancel := context.WithCancel(n.running)
	stream, err := invoke(ctx, n, n.streams, method, fromJSON(request))
	if err != nil {
		cancel()
		return nil, failure(err)
	}
	s := &Stream{messages: make(chan proto.Message), cancel: cancel}
	go func() {
		defer cancel()
		defer close(s.messages)
		s.err = s.relay(ctx, stream)
	}()
	return s, nil
}

func (s *Stream) relay(ctx context.Context, stream *source) error {
	defer stream.Close()
	for stream.Receive() {
		select {
		case s.messages <- stream.message():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return stream.Err()
}

// Next waits for the next message, and returns it as JSON. It returns an empty text only at the end of a stream that is whole.
func (s *Stream) Next() (string, error) {
	message, more := <-s.messages
	if !more {
		return "", failure(s.err)
	}
	return toJSON(message)
}

// Close ends the stream. A Next that is waiting on another thread then fails.
func (s *Stream) Close() { s.cancel() }

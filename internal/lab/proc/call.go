package proc

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"strconv"
	"sync"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/sys/gctuner"
)

// Method names a call that takes A and answers R, both of which travel as gob.
type Method[A, R any] string

// None is the argument or answer of a method that has none.
type None struct{}

// ErrGone is the error of a call to a child that ended before it answered.
var ErrGone = errors.New("the process has ended")

// Request and Response wrap every call, so that one net/rpc method can carry them all.
type (
	Request struct {
		Method string
		Body   []byte
	}
	Response struct {
		Body    []byte
		Refusal *op.Error
	}
)

func encode(v any) ([]byte, error) {
	var buf bytes.Buffer
	err := gob.NewEncoder(&buf).Encode(v)
	return buf.Bytes(), err
}

func decode[T any](body []byte) (v T, err error) {
	err = gob.NewDecoder(bytes.NewReader(body)).Decode(&v)
	return v, err
}

// Call runs the method in the child. An *op.Error keeps its type on the way back.
func (m Method[A, R]) Call(ctx context.Context, c *Child, args A) (R, error) {
	var none R
	body, err := encode(args)
	if err != nil {
		return none, err
	}
	var response Response
	done := make(chan error, 1)
	go func() { done <- c.client.Call("Server.Answer", Request{string(m), body}, &response) }()
	select {
	case <-ctx.Done():
		return none, context.Cause(ctx)
	case err = <-done:
	}
	if _, remote := errors.AsType[rpc.ServerError](err); remote {
		return none, fmt.Errorf("%s: %w", m, err)
	} else if err != nil {
		return none, fmt.Errorf("%s: %w", m, ErrGone)
	} else if response.Refusal != nil {
		return none, fmt.Errorf("%s: %w", m, response.Refusal)
	}
	return decode[R](response.Body)
}

// Server is a child's side of the socket.
type Server struct{ handlers sync.Map }

type handler = func(body []byte) ([]byte, error)

// Handle makes the server answer the method. It may be called from a handler.
func (m Method[A, R]) Handle(s *Server, answer func(context.Context, A) (R, error)) {
	s.handlers.Store(string(m), func(body []byte) ([]byte, error) {
		args, err := decode[A](body)
		if err != nil {
			return nil, err
		}
		result, err := answer(context.Background(), args)
		if err != nil {
			return nil, err
		}
		return encode(result)
	})
}

// Answer is the method that net/rpc calls.
func (s *Server) Answer(request Request, response *Response) (err error) {
	h, ok := s.handlers.Load(request.Method)
	if !ok {
		return errors.New("no such method yet")
	}
	response.Body, err = h.(handler)(request.Body)
	if errors.As(err, &response.Refusal) {
		return nil
	}
	return err
}

// Serve is the body of a child: it answers the methods that register sets up. It returns only if
// the process was not started by Start.
func Serve(register func(*Server)) error {
	conn, err := net.FileConn(os.NewFile(3, "parent"))
	if err != nil {
		return errors.New("only the lab itself runs this command")
	}
	s := new(Server)
	register(s)
	handleProfiles(s)
	room, _ := strconv.ParseInt(os.Getenv(headroomVariable), 10, 64) // Start wrote it
	gctuner.KeepInCrowd(room)
	server := rpc.NewServer()
	if err := server.Register(s); err != nil {
		return err
	}
	server.ServeConn(lifeline{conn})
	return nil
}

// lifeline ends the process as soon as the parent has gone, without waiting for calls under way.
type lifeline struct{ net.Conn }

func (l lifeline) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	if err != nil {
		os.Exit(1)
	}
	return n, nil
}

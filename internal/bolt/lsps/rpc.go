// Package lsps has the messages with which a wallet buys a channel from its hub: bLIP 50's JSON-RPC, and
// bLIP 52's two methods and its fee. It keeps no state.
package lsps

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"
)

// MaxRequest is several times the largest that bLIP 52 has. A longer one is refused unread.
const MaxRequest = 4096

// Code is the number of a JSON-RPC error.
type Code int

// The codes of JSON-RPC, bLIP 50 and bLIP 52.
const (
	ParseError      Code = -32700
	MethodNotFound  Code = -32601
	InvalidParams   Code = -32602
	ClientRejected  Code = 1
	BadToken        Code = 200
	BadQuote        Code = 201
	PaymentTooSmall Code = 202
	PaymentTooLarge Code = 203
)

// Error is a refusal. One that was received has the sender's words as its Message.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Data    any    `json:"data,omitempty"`
}

func (e *Error) Error() string { return fmt.Sprintf("error %d: %.200q", e.Code, e.Message) }

// Request is a call of a method.
type Request struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params"`
}

// Response answers the Request with the same ID. It has a Result or an Error.
type Response struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Result  json.RawMessage `json:"result,omitempty"`
	Error   *Error          `json:"error,omitempty"`
}

const version = "2.0"

// encode leaves HTML alone, or an answer would echo a request at six times its size.
func encode(v any) []byte {
	var data bytes.Buffer
	out := json.NewEncoder(&data)
	out.SetEscapeHTML(false)
	if err := out.Encode(v); err != nil {
		panic(err) // our own types, and JSON that has been parsed
	}
	return bytes.TrimSpace(data.Bytes())
}

// Ask encodes a request.
func Ask(id, method string, params any) []byte {
	return encode(Request{Version: version, ID: encode(id), Method: method, Params: encode(params)})
}

// ParseRequest returns a refusal, and a Request without an ID, for anything that is not a request.
func ParseRequest(data []byte) (Request, *Error) {
	var r Request
	if len(data) > MaxRequest || !utf8.Valid(data) || json.Unmarshal(data, &r) != nil || r.Version != version || r.Method == "" || len(r.ID) == 0 {
		return Request{}, &Error{Code: ParseError, Message: "parse error"}
	}
	return r, nil
}

// Bind reads the parameters, which may have only the given names.
func (r *Request) Bind(into any, names ...string) *Error {
	if len(r.Params) == 0 {
		return nil
	}
	var given map[string]json.RawMessage
	err := json.Unmarshal(r.Params, &given)
	unknown := slices.AppendSeq([]string{}, maps.Keys(given))
	unknown = slices.DeleteFunc(unknown, func(name string) bool { return slices.Contains(names, name) })
	if err == nil && len(unknown) == 0 && json.Unmarshal(r.Params, into) == nil {
		return nil
	}
	slices.Sort(unknown)
	return &Error{Code: InvalidParams, Message: "invalid params", Data: map[string][]string{"unrecognized": unknown}}
}

// Answer encodes the refusal if there is one, and else the result.
func (r *Request) Answer(result any, refusal *Error) []byte {
	if refusal != nil {
		return encode(Response{Version: version, ID: r.ID, Error: refusal})
	}
	return encode(Response{Version: version, ID: r.ID, Result: encode(result)})
}

// ParseResponse returns an error for anything else, such as a notification.
func ParseResponse(data []byte) (*Response, error) {
	r := new(Response)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, err
	}
	if r.Version != version || (r.Error == nil) == (len(r.Result) == 0) {
		return nil, errors.New("not a JSON-RPC response")
	}
	return r, nil
}

// Answers reports whether it is for the request with that id.
func (r *Response) Answers(id string) bool { return bytes.Equal(r.ID, encode(id)) }

// Bind reads the result, or returns the refusal.
func (r *Response) Bind(into any) error {
	if r.Error != nil {
		return r.Error
	}
	return json.Unmarshal(r.Result, into)
}

package api

import (
	"encoding/binary"
	"mime"
	"net/http"
	"slices"

	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// Connect puts each message of a stream in a binary envelope, which curl can neither write nor read. So a
// stream that is asked for in plain JSON, as any other method is, is answered with one message on each line.

// envelopeHead is a byte of flags and the message's length.
const envelopeHead = 5

var streams = []string{
	splicedv1connect.NodeServiceSubscribeEventsProcedure, splicedv1connect.NodeServiceExportBooksProcedure, splicedv1connect.NodeServiceBackupProcedure,
}

func wantsLines(r *http.Request) bool {
	if !slices.Contains(streams, r.URL.Path) {
		return false
	}
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return kind == "application/json"
}

func envelope(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// asLines makes a request one of Connect's, and returns where its answer is to be written.
func asLines(v *visit, r *http.Request) *lines {
	r.Header = r.Header.Clone()
	r.Header.Set("Content-Type", "application/connect+json")
	r.Header.Del("Connect-Accept-Encoding")
	r.Header.Del("Connect-Content-Encoding")
	return &lines{visit: v}
}

// lines takes the envelopes off what is written to it.
type lines struct {
	*visit
	head []byte
	// left is how much of a message is still to come.
	left int
}

func (l *lines) Write(p []byte) (int, error) {
	l.Header().Set("Content-Type", "application/x-ndjson")
	var out []byte
	for rest := p; len(rest) > 0; {
		if l.left == 0 {
			n := min(envelopeHead-len(l.head), len(rest))
			l.head, rest = append(l.head, rest[:n]...), rest[n:]
			if len(l.head) == envelopeHead {
				l.left, l.head = int(binary.BigEndian.Uint32(l.head[1:])), l.head[:0]
			}
			continue
		}
		n := min(l.left, len(rest))
		out, rest, l.left = append(out, rest[:n]...), rest[n:], l.left-n
		if l.left == 0 {
			out = append(out, '\n')
		}
	}
	_, err := l.visit.Write(out)
	return len(p), err
}

// Package board is all that the hosts of a run have between them: named logs of values, which one host
// keeps and all can add to and read. It stores bytes and gives them back, and can make no host do anything.
package board

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/gob"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// runHeader says which run a client belongs to, and boardHeader tells one start of the server from the next.
	runHeader, boardHeader = "Splicelab-Run", "Splicelab-Board"
	// timeHeader is the server's clock, in nanoseconds since the Unix epoch.
	timeHeader = "Splicelab-Time"
	// longestWait is how long a request for something that is not there yet is held.
	longestWait = 2 * time.Second
	maxValue    = 2 << 30
)

// Server keeps the logs in memory.
type Server struct {
	run, id string
	mux     http.ServeMux

	mu   sync.Mutex
	logs map[string]*log
}

type log struct {
	values [][]byte
	byKey  map[string][]byte
	// grown is closed and replaced at each addition.
	grown chan struct{}
}

// NewServer answers only clients that name the same run.
func NewServer(run string) *Server {
	s := &Server{run: run, id: rand.Text(), logs: map[string]*log{}}
	s.mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(timeHeader, strconv.FormatInt(time.Now().UnixNano(), 10))
	})
	s.mux.HandleFunc("PUT /{log}/{key}", s.put)
	s.mux.HandleFunc("GET /{log}/{key}", func(w http.ResponseWriter, r *http.Request) {
		s.read(w, r, func(l *log) [][]byte {
			if value, ok := l.byKey[r.PathValue("key")]; ok {
				return [][]byte{value}
			}
			return nil
		})
	})
	s.mux.HandleFunc("GET /{log}", func(w http.ResponseWriter, r *http.Request) {
		from, _ := strconv.Atoi(r.FormValue("from")) // from the start if it is missing
		s.read(w, r, func(l *log) [][]byte {
			if from < 0 {
				return l.values[max(0, len(l.values)+from):]
			}
			return l.values[min(from, len(l.values)):]
		})
	})
	s.mux.HandleFunc("DELETE /{log}", func(_ http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.logs, r.PathValue("log"))
	})
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get(runHeader)), []byte(s.run)) != 1 {
		http.Error(w, "this is another run", http.StatusForbidden)
		return
	}
	w.Header().Set(boardHeader, s.id)
	s.mux.ServeHTTP(w, r)
}

// with calls use on the request's log, under the lock.
func (s *Server) with(r *http.Request, use func(*log)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := r.PathValue("log")
	if s.logs[name] == nil {
		s.logs[name] = &log{byKey: map[string][]byte{}, grown: make(chan struct{})}
	}
	use(s.logs[name])
}

// put answers with the value that the key has already, if it has one.
func (s *Server) put(w http.ResponseWriter, r *http.Request) {
	value, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxValue))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var earlier [][]byte
	s.with(r, func(l *log) {
		if first, taken := l.byKey[r.PathValue("key")]; taken {
			earlier = [][]byte{first}
			return
		}
		l.values, l.byKey[r.PathValue("key")] = append(l.values, value), value
		close(l.grown)
		l.grown = make(chan struct{})
	})
	answer(w, earlier)
}

func (s *Server) read(w http.ResponseWriter, r *http.Request, pick func(*log) [][]byte) {
	ctx, cancel := context.WithTimeout(r.Context(), longestWait)
	defer cancel()
	for {
		var values [][]byte
		var grown chan struct{}
		s.with(r, func(l *log) { values, grown = pick(l), l.grown })
		if len(values) > 0 || !r.URL.Query().Has("wait") || ctx.Err() != nil {
			answer(w, values)
			return
		}
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
}

func answer(w http.ResponseWriter, values [][]byte) {
	if len(values) > 0 {
		_ = gob.NewEncoder(w).Encode(values) // a client that has gone asks again
	}
}

package simchain

import (
	"bytes"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"harborlane.example/spliced/internal/chain"
)

// maxRequest is bitcoind's limit.
const maxRequest = 32 << 20

// ServerConfig sets up NewServer.
type ServerConfig struct {
	// With neither User nor Password, anyone may call.
	User, Password string
	// Now stamps the blocks that calls mine. It is time.Now if nil.
	Now func() time.Time
}

type server struct {
	ServerConfig
	c       *Chain
	started time.Time
	methods map[string]method
}

// method decodes its own parameters.
type method func(arguments) (any, error)

// NewServer serves the chain over JSON-RPC: the calls of bitcoind's that Lightning nodes make, and
// those of Control. Parameters go by position.
func NewServer(c *Chain, cfg ServerConfig) http.Handler {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	s := &server{ServerConfig: cfg, c: c, started: cfg.Now(), methods: map[string]method{}}
	s.addBitcoind()
	s.addControls()
	return s
}

type request struct {
	ID     json.RawMessage
	Method string
	Params arguments
}

type reply struct {
	Result any             `json:"result"`
	Error  *chain.RPCError `json:"error"`
	ID     json.RawMessage `json:"id"`
}

func failure(code int, format string, args ...any) *chain.RPCError {
	return &chain.RPCError{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	user, password, _ := r.BasicAuth()
	if want := s.User + ":" + s.Password; want != ":" && subtle.ConstantTimeCompare([]byte(user+":"+password), []byte(want)) != 1 {
		w.Header().Set("WWW-Authenticate", `Basic realm="jsonrpc"`)
		http.Error(w, "wrong user name or password", http.StatusUnauthorized)
		return
	}
	if r.Method != http.MethodPost {
		http.Error(w, "JSON-RPC takes only POST", http.StatusMethodNotAllowed)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequest))
	if err != nil {
		http.Error(w, "the request is cut short or over 32 MiB", http.StatusRequestEntityTooLarge)
		return
	}
	answer, status := s.answer(body)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(answer) // fails only if the caller has gone
}

// answer follows bitcoind: a failed call sets the HTTP status, except in a batch.
func (s *server) answer(body []byte) (any, int) {
	if !json.Valid(body) {
		return reply{Error: failure(chain.CodeParse, "Parse error")}, http.StatusInternalServerError
	}
	var batch []json.RawMessage
	if bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")) && json.Unmarshal(body, &batch) == nil {
		replies := make([]reply, len(batch))
		for i, one := range batch {
			replies[i] = s.call(one)
		}
		return replies, http.StatusOK
	}
	switch r := s.call(body); {
	case r.Error == nil:
		return r, http.StatusOK
	case r.Error.Code == chain.CodeNoMethod:
		return r, http.StatusNotFound
	case r.Error.Code == chain.CodeBadRequest:
		return r, http.StatusBadRequest
	default:
		return r, http.StatusInternalServerError
	}
}

func (s *server) call(body []byte) reply {
	var req request
	if json.Unmarshal(body, &req) != nil {
		return reply{ID: req.ID, Error: failure(chain.CodeBadRequest, "A request is an object with a method and an array of params")}
	}
	m := s.methods[req.Method]
	if m == nil {
		return reply{ID: req.ID, Error: failure(chain.CodeNoMethod, "Method not found")}
	}
	result, err := m(req.Params)
	if err == nil {
		return reply{ID: req.ID, Result: result}
	}
	var refusal *chain.RPCError
	if !errors.As(err, &refusal) {
		refusal = failure(chain.CodeBadParameter, "%v", err)
	}
	return reply{ID: req.ID, Error: refusal}
}

type arguments []json.RawMessage

// read decodes the parameters into the pointers. The first required must be there, and the rest
// keep their values if they are not.
func (a arguments) read(required int, into ...any) error {
	for i, p := range into {
		if i >= len(a) || string(a[i]) == "null" {
			if i < required {
				return failure(chain.CodeMisc, "parameter %d is required", i+1)
			}
		} else if err := json.Unmarshal(a[i], p); err != nil {
			return failure(chain.CodeBadParameter, "parameter %d: %v", i+1, err)
		}
	}
	return nil
}

// verbosity is a number, or a boolean in older clients.
type verbosity int

func (v *verbosity) UnmarshalJSON(data []byte) error {
	var on bool
	if json.Unmarshal(data, &on) != nil {
		return json.Unmarshal(data, (*int)(v))
	}
	*v = 0
	if on {
		*v = 1
	}
	return nil
}

package rig

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
)

// tipMethods are the calls by which a node learns of a new block.
var tipMethods = []string{"getblockchaininfo", "getbestblockhash", "getblockcount"}

// server is one process's own chain server. It passes calls on, and can be made to lag.
type server struct {
	chain string

	mu      sync.Mutex
	lagging bool
	tips    map[string]json.RawMessage // the last result of each of the tipMethods
}

// Lag has the process's chain server go on answering, but learn of no new block until catchUp is called.
func (p *Process) Lag() (catchUp func()) {
	p.server.setLagging(true)
	return func() { p.server.setLagging(false) }
}

func (s *server) setLagging(lagging bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lagging = lagging
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	response, err := rpcClient.Post(s.chain, "application/json", bytes.NewReader(request))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	if slices.ContainsFunc(tipMethods, func(method string) bool { return bytes.Contains(request, []byte(method)) }) {
		answer = s.rewrite(request, answer)
	}
	w.WriteHeader(response.StatusCode)
	_, _ = w.Write(answer) // a node that has gone asks again
}

// rewrite notes the tip in the answer to a call or a batch, or puts the old one there.
func (s *server) rewrite(request, answer []byte) []byte {
	var calls, replies []json.RawMessage
	if json.Unmarshal(request, &calls) == nil && json.Unmarshal(answer, &replies) == nil && len(calls) == len(replies) {
		for i := range calls {
			replies[i] = s.rewrite(calls[i], replies[i])
		}
		answer, _ = json.Marshal(replies) // its parts are JSON already
		return answer
	}
	var call struct{ Method string }
	var reply map[string]json.RawMessage
	if json.Unmarshal(request, &call) != nil || !slices.Contains(tipMethods, call.Method) || json.Unmarshal(answer, &reply) != nil || reply == nil {
		return answer
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.lagging || s.tips[call.Method] == nil {
		s.tips[call.Method] = reply["result"]
	}
	reply["result"] = s.tips[call.Method]
	answer, _ = json.Marshal(reply)
	return answer
}

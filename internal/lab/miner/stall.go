package miner

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
)

// tipMethods are the calls by which a node learns of a new block.
var tipMethods = []string{"getblockchaininfo", "getbestblockhash", "getblockcount"}

// tips has the result of each of them.
type tips map[string]json.RawMessage

// Stall makes the relay a server that goes on answering but learns of no new block, or ends that.
func (r *Relay) Stall(stalled bool) error {
	if !stalled {
		r.stalled.Store(nil)
	}
	if !stalled || r.stalled.Load() != nil {
		return nil
	}
	probe := http.Request{Header: http.Header{}}
	probe.SetBasicAuth(r.User, r.Password)
	now := tips{}
	for _, method := range tipMethods {
		var answer struct{ Result json.RawMessage }
		got := r.forward(probe.Header.Get("Authorization"), fmt.Appendf(nil, `{"method":%q,"params":[]}`, method))
		if err := json.Unmarshal(got.body, &answer); err != nil {
			return fmt.Errorf("%s: %w", method, err)
		}
		now[method] = answer.Result
	}
	r.stalled.Store(&now)
	return nil
}

// rewrite puts the old tip in the answer to a call, or to a batch of them.
func (t tips) rewrite(request, answer []byte) []byte {
	var calls, replies []json.RawMessage
	if cmp.Or(json.Unmarshal(request, &calls), json.Unmarshal(answer, &replies)) == nil && len(calls) == len(replies) {
		for i := range calls {
			replies[i] = t.rewrite(calls[i], replies[i])
		}
		answer, _ = json.Marshal(replies) // its parts are JSON already
		return answer
	}
	var call struct{ Method string }
	var reply map[string]json.RawMessage
	if cmp.Or(json.Unmarshal(request, &call), json.Unmarshal(answer, &reply)) == nil && t[call.Method] != nil && reply != nil {
		reply["result"] = t[call.Method]
		answer, _ = json.Marshal(reply)
	}
	return answer
}

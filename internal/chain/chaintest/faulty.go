package chaintest

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
)

// Fault is what is wrong with a Faulty server. The zero value is nothing.
type Fault struct {
	Down, Hung, WarmingUp bool
	// Pruned refuses every block.
	Pruned bool
	// PrunedBlocks refuses only those.
	PrunedBlocks []chainhash.Hash
	// Emptied calls every output spent.
	Emptied bool
	// StuckAt, if set, is its tip. With Syncing it admits to the headers past that.
	StuckAt chain.Cursor
	Syncing bool
	// HangsOn, Refuses and Lacks name a call. So does Forbids, which refuses its whole batch as bitcoind's rpcwhitelist does.
	HangsOn, Refuses, Lacks, Forbids string
	// Corrupt, if set, returns what to give for the bytes of a block, header or transaction.
	Corrupt func(method string, raw []byte) []byte
	// Genesis, if set, is its first block.
	Genesis chainhash.Hash
	// PeersAt, if set, makes it btcd with peers at that height: it gives no work, and admits to no header past its tip.
	PeersAt int32
	// Behind is how slow its clock is.
	Behind time.Duration
	// Undated has it tell the time only in getnettotals, as btcd does.
	Undated bool
	// Work, if set, is that of the block with that hash.
	Work map[chainhash.Hash]string
}

// Faulty stands in front of a chain server, and goes wrong when told.
type Faulty struct {
	URL   string
	fault atomic.Pointer[Fault]
	real  http.Handler
}

// NewFaulty serves until the test ends.
func NewFaulty(t *testing.T, server string) *Faulty {
	target, err := url.Parse(server)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // Callers hang up.
	f := &Faulty{real: proxy}
	f.Set(Fault{})
	s := httptest.NewServer(f)
	t.Cleanup(s.Close)
	f.URL = s.URL
	return f
}

// Set applies to the calls that come from now on, and spoils the answers of those under way.
func (f *Faulty) Set(fault Fault) { f.fault.Store(&fault) }

func (f *Faulty) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	fault := f.fault.Load()
	hung := fault.Hung || fault.HangsOn != "" && bytes.Contains(body, []byte(strconv.Quote(fault.HangsOn)))
	if hung {
		<-r.Context().Done()
	}
	if hung || fault.Down {
		panic(http.ErrAbortHandler)
	}
	if fault.Forbids != "" && bytes.Contains(body, []byte(strconv.Quote(fault.Forbids))) {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	answer := httptest.NewRecorder()
	f.real.ServeHTTP(answer, r)
	var calls []struct {
		Method string
		Params []any
	}
	var replies []map[string]any
	if json.Unmarshal(body, &calls) != nil || json.Unmarshal(answer.Body.Bytes(), &replies) != nil {
		w.WriteHeader(answer.Code)
		return
	}
	fault = f.fault.Load() // or a call that began before a Set could show blocks that were mined after it
	for i, reply := range replies {
		fault.spoil(calls[i].Method, calls[i].Params, reply)
	}
	w.Header().Set("Date", time.Now().Add(-fault.Behind).UTC().Format(http.TimeFormat))
	if fault.Undated {
		w.Header()["Date"] = nil
	}
	_ = json.NewEncoder(w).Encode(replies) // the caller may have gone
}

func (f *Fault) spoil(method string, params []any, reply map[string]any) {
	switch text, isText := reply["result"].(string); {
	case f.Corrupt != nil && isText && (method == "getblock" || method == "getblockheader" || method == "getrawtransaction"):
		raw, _ := hex.DecodeString(text) // the real server's
		reply["result"] = chain.Hex(f.Corrupt(method, raw))
	case f.WarmingUp:
		reply["result"], reply["error"] = nil, chain.RPCError{Code: chain.CodeWarmingUp, Message: "Loading block index…"}
	case method == "getblock" && (f.Pruned || slices.ContainsFunc(f.PrunedBlocks, func(h chainhash.Hash) bool { return params[0] == h.String() })):
		reply["result"], reply["error"] = nil, chain.RPCError{Code: chain.CodeMisc, Message: "Block not available (pruned data)"}
	case f.Emptied && method == "gettxout":
		reply["result"] = nil
	case method == f.Lacks:
		reply["result"], reply["error"] = nil, chain.RPCError{Code: chain.CodeNoMethod, Message: "Method not found"}
	case method == f.Refuses:
		reply["result"], reply["error"] = nil, chain.RPCError{Code: chain.CodeMisc, Message: "not for you"}
	case method == "getblockhash" && params[0] == 0.0 && f.Genesis != chainhash.Hash{}:
		reply["result"] = f.Genesis
	case method == "getnettotals" && f.Undated:
		reply["result"], reply["error"] = map[string]any{"timemillis": time.Now().Add(-f.Behind).UnixMilli()}, nil
	case method == "getpeerinfo" && f.PeersAt != 0:
		reply["result"] = []map[string]any{{"startingheight": f.PeersAt}, {"inbound": true, "currentheight": 1 << 30}, {"inbound": true, "currentheight": 1 << 30}}
	case method == "getblockheader" && params[1] == true && f.PeersAt != 0:
		delete(reply["result"].(map[string]any), "chainwork")
	case method == "getblockheader" && params[1] == true:
		for hash, work := range f.Work {
			if params[0] == hash.String() {
				reply["result"].(map[string]any)["chainwork"] = work
			}
		}
	case f.StuckAt.Height == 0:
	case method == "getbestblockhash":
		reply["result"] = f.StuckAt.Hash
	case method == "getblockchaininfo":
		info := reply["result"].(map[string]any)
		info["blocks"], info["bestblockhash"], info["initialblockdownload"] = f.StuckAt.Height, f.StuckAt.Hash, f.Syncing
		if !f.Syncing {
			info["headers"] = f.StuckAt.Height
		}
	}
}

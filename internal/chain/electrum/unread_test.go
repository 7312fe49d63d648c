package electrum

import (
	"bytes"
	"io"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
)

// limit is what a server answers for a script that is past its limit.
type limit struct{ status, history, unspent string }

func refusing(words string) limit {
	refusal := `"error":{"code":1,"message":"` + words + `"}`
	return limit{refusal, refusal, refusal}
}

var limits = map[string]limit{
	"Fulcrum":           {`"result":null`, `"result":[]`, `"result":[]`},
	"a newer Fulcrum":   {`"result":null`, refusing("History too large").history, `"result":[]`},
	"electrs":           refusing(">20 index entries, query may take too long"),
	"unknown words":     refusing("nope"),
	"only the history":  {"", refusing("nope").history, `"result":[]`},
	"no list":           {"", `"result":null`, `"result":null`},
	"a status, no list": {"", `"result":[]`, `"result":[]`},
}

func (l limit) on(outputs ...*wire.TxOut) rule {
	return func(r *request) string {
		for _, out := range outputs {
			for method, answer := range map[string]string{subscribeScript: l.status, "get_history": l.history, "listunspent": l.unspent} {
				if r.is(method, hashScript(out.PkScript)) {
					return answer
				}
			}
		}
		return ""
	}
}

func TestAScriptPastAnyServersLimitHidesNoClose(t *testing.T) {
	for name, l := range limits {
		for scripts, flooded := range map[string][]*wire.TxOut{"the funding": {output(0)}, "its mark too": {output(0), output(1)}} {
			t.Run(name+"/"+scripts, func(t *testing.T) {
				inWorld(t, func(w *world) {
					f, funding := w.watchFunding()
					f.query.Filter.AddMarks(funding, output(1).PkScript)
					w.behind(l.on(flooded...))
					w.start()
					f.read(time.Minute)
					require.Contains(w, w.sight().Reason, "history of script")
					cheat := spend(funding, 0, 90_000)
					require.NoError(w, w.sim.Submit(cheat))
					require.Empty(w, await(func(done func([]*wire.MsgTx)) { w.client.Mempool([]wire.OutPoint{funding}, done) }))
					w.mine(1)
					f.read(time.Minute)
					f.requireOnly(cheat)
				})
			})
		}
	}
}

func TestACoinPastAnyServersLimitLeavesTheBalanceIncomplete(t *testing.T) {
	for name, l := range limits {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				f, coins := w.watchBusyAddress()
				w.behind(l.on(busyOutput()))
				w.start()
				f.read(time.Minute)
				require.Contains(w, w.sight().Omission, "more coins")
				require.Empty(w, w.sight().ChainUnsynced)
				require.False(w, await(func(done func([]chain.Output)) { w.client.Outputs(coins[:1], done) })[0].Gone())
			})
		})
	}
}

func TestAnAddressWhoseHistoryTurnsEmptyIsPastALimit(t *testing.T) {
	for name, payments := range map[string]int{"it used to be long": shortHistory + 1, "it has a status": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				f, _ := w.watchFunding()
				f.query.Filter.AddScript(output(10).PkScript)
				for range payments {
					w.fund(output(10))
				}
				w.mine(1)
				var past atomic.Bool
				w.behind(func(r *request) string {
					return map[bool]string{true: `"result":[]`}[past.Load() && r.is("get_history", hashScript(output(10).PkScript))]
				})
				if payments > 0 {
					w.link(independent, func(c net.Conn) net.Conn { return nulling{c, &past} })
				}
				w.start()
				f.read(time.Minute)
				require.Empty(w, w.sight().Omission)
				past.Store(true)
				w.fund(output(10))
				w.mine(1)
				f.read(time.Minute)
				require.Contains(w, w.sight().Omission, "more coins")
			})
		})
	}
}

// nulling is a link on which each new status of a script is null, while on is set.
type nulling struct {
	net.Conn
	on *atomic.Bool
}

var lastStatus = regexp.MustCompile(`,"[0-9a-f]{64}"\]`)

func (n nulling) Read(into []byte) (int, error) {
	count, err := n.Conn.Read(into)
	if n.on.Load() && bytes.Contains(into[:count], []byte(subscribeScript)) {
		count = copy(into, lastStatus.ReplaceAll(into[:count], []byte(",null]")))
	}
	return count, err
}

func TestAnOutputThatDoesNotExistIsNoGap(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		splices := []*wire.MsgTx{spend(funding, 0, 90_000), spend(funding, 0, 80_000)}
		for _, tx := range splices {
			tx.TxIn[0].Sequence = 0
			f.query.Filter.AddOutput(wire.OutPoint{Hash: tx.TxHash()}, tx.TxOut[0])
		}
		w.start()
		for _, tx := range splices { // The second replaces the first.
			f.read(time.Minute)
			require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
			require.NoError(w, w.sim.Submit(tx))
		}
		f.read(time.Minute)
		require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
	})
}

func TestManyCandidatesCostFewRefusalsAndHideNoFlood(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		var flooded atomic.Bool
		var asked atomic.Int32
		w.behind(func(r *request) string {
			if strings.HasSuffix(r.Method, "transaction.get") && !r.is("transaction.get", funding.Hash) {
				asked.Add(1)
			}
			return map[bool]string{true: limits["Fulcrum"].on(output(0))(r)}[flooded.Load()]
		})
		for n := range int64(30) {
			candidate := spend(funding, 0, 90_000-n)
			f.query.Filter.AddOutput(wire.OutPoint{Hash: candidate.TxHash()}, candidate.TxOut[0])
		}
		w.start()
		for range 5 {
			w.mine(1)
			f.read(time.Second)
		}
		require.LessOrEqual(w, asked.Load(), int32(5))
		w.client.Close()
		flooded.Store(true)
		w.start()
		f.read(time.Minute)
		require.Contains(w, w.sight().Reason, "history of script")
	})
}

func TestAPassingRefusalEndsAtTheNextBlock(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		for n := range 20 {
			f.query.Filter.AddScript(output(10 + n).PkScript)
		}
		var mended atomic.Bool
		var refused atomic.Int32
		w.behind(func(r *request) string {
			if r.Method != subscribeScript || mended.Load() {
				return ""
			}
			refused.Add(1)
			return refusing("daemon error").status
		})
		w.start()
		f.read(time.Minute)
		require.Contains(w, w.sight().Reason, "daemon error")
		refused.Store(0)
		w.mine(1)
		f.read(time.Minute)
		require.EqualValues(w, linesAtOnce, refused.Load())
		mended.Store(true)
		w.mine(1)
		f.read(time.Minute)
		require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
		require.Empty(w, w.sight().Omission)
	})
}

func TestAHistoryThatIsTooLongToGiveMayBeginAnywhere(t *testing.T) {
	inWorld(t, func(w *world) {
		w.watchBusyAddress()
		w.start()
		first, err := w.client.FirstUse(w.Context(), [][]byte{busyOutput().PkScript})
		require.NoError(w, err)
		require.EqualValues(w, 1, first)
	})
}

// pinging is a link on which the server's first words are notifications that nobody has asked for.
type pinging struct {
	net.Conn
	from io.Reader
}

func (p pinging) Read(into []byte) (int, error) { return p.from.Read(into) }

func TestNotificationsThatWereNotAskedForAreIgnored(t *testing.T) {
	const pings = `{"method":"server.ping","params":["00"]}` + "\n" + `{"method":"server.news","params":{"a":1}}` + "\n"
	inWorld(t, func(w *world) {
		f, _ := w.watchFlooded()
		w.mine(1)
		w.cfg.Servers, w.fronts[independent].Outpoints = w.cfg.Servers[:1], true
		w.link(independent, func(c net.Conn) net.Conn { return pinging{c, io.MultiReader(strings.NewReader(pings), c)} })
		w.start()
		f.read(time.Minute)
		require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
	})
}

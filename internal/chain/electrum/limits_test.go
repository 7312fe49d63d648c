package electrum

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

// rule may answer a request in place of the server, with the members of a JSON object. It is given the requests one at a time.
type rule func(r *request) (answer string)

// behind puts the only server behind a rule. It must come before start.
func (w *world) behind(apply rule) {
	w.cfg.Servers = w.cfg.Servers[:1]
	w.overrule(independent, apply)
}

// before returns a link that passes on to another what the rule does not answer.
func (apply rule) before(far net.Conn) net.Conn {
	ours, near := net.Pipe()
	writing := make(chan struct{}, 1)
	reply := func(line string) error {
		writing <- struct{}{}
		defer func() { <-writing }()
		_, err := near.Write([]byte(line + "\n"))
		return err
	}
	go eachLine(far, func(line []byte) error { return reply(string(line)) })
	go func() {
		defer far.Close()
		eachLine(near, func(line []byte) error {
			var r request
			_ = json.Unmarshal(line, &r)
			if answer := apply(&r); answer != "" {
				return reply(fmt.Sprintf(`{"id":%d,%s}`, r.ID, answer))
			}
			_, err := far.Write(append(slices.Clone(line), '\n'))
			return err
		})
	}()
	return ours
}

func eachLine(from net.Conn, take func([]byte) error) {
	lines := bufio.NewScanner(from)
	for lines.Buffer(nil, maxLine); lines.Scan(); {
		if take(lines.Bytes()) != nil {
			return
		}
	}
}

func (r *request) is(method string, about fmt.Stringer) bool {
	return strings.HasSuffix(r.Method, method) && r.Params[0] == about.String()
}

func TestNoRequestWaitsLongAtAServerThatDelaysEach(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		for n := range 600 {
			f.query.Filter.AddScript(output(10 + n).PkScript)
		}
		w.mine(1)
		const delay = 400 * time.Millisecond
		most := 0
		w.behind(func(*request) string {
			time.Sleep(delay)
			return ""
		})
		w.start()
		defer w.stop()
		s := w.client.servers[0].session
		for range 300 {
			f.read(time.Second)
			s.mu.Lock()
			most = max(most, len(s.waiting))
			s.mu.Unlock()
		}
		require.Less(w, time.Duration(most)*delay, 15*time.Second)
		require.Equal(w, w.sim.Tip(), f.query.After)
	})
}

func TestAServerThatThrottlesUsIsLeftAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		var tries atomic.Int32
		w.behind(func(*request) string {
			tries.Add(1)
			return `"error":{"code":-101,"message":"excessive resource usage"}`
		})
		w.cfg.Offline = &chain.Offline{After: time.Second}
		w.start()
		time.Sleep(10 * time.Minute)
		require.LessOrEqual(w, tries.Load(), int32(5))
	})
}

func (w *world) lookUpForPeer(outpoints []wire.OutPoint, first int) (unspent int) {
	var hints [][]byte
	for n := range outpoints {
		hints = append(hints, output(first+n).PkScript)
	}
	for _, out := range await(func(done func([]chain.Output)) { w.client.OutputsPaying(outpoints, hints, done) }) {
		if out.Unspent {
			unspent++
		}
	}
	return unspent
}

func TestAPeersLookUpsCostABoundedAmount(t *testing.T) {
	inWorld(t, func(w *world) {
		var outputs []*wire.TxOut
		for n := range 450 {
			outputs = append(outputs, output(n))
		}
		inputs := w.fund(outputs...)
		w.mine(1)
		var asked atomic.Int32
		w.behind(func(r *request) string {
			if strings.HasSuffix(r.Method, "listunspent") {
				asked.Add(1)
			}
			return ""
		})
		w.start()
		for range 30 {
			require.Equal(w, len(inputs), w.lookUpForPeer(inputs, 0))
		}
		require.EqualValues(w, len(inputs), asked.Load(), "a bump costs nothing")
		for range 30 {
			w.mine(1)
			w.lookUpForPeer(inputs, 0)
		}
		require.LessOrEqual(w, asked.Load(), int32(wholeAllowance))
		require.Empty(w, w.sight().ChainUnsynced)
		time.Sleep(20 * time.Minute)
		require.Equal(w, len(inputs), w.lookUpForPeer(inputs, 0))
	})
}

func TestAPeerCannotRunUpRefusals(t *testing.T) {
	inWorld(t, func(w *world) {
		var refused atomic.Int32
		w.behind(func(r *request) string {
			if !strings.HasSuffix(r.Method, "listunspent") {
				return ""
			}
			refused.Add(1)
			time.Sleep(time.Millisecond)
			return `"error":{"code":1,"message":"history too large"}`
		})
		w.start()
		defer w.stop()
		inputs := make([]wire.OutPoint, 450)
		for n := range inputs {
			inputs[n].Index = uint32(n)
		}
		for range 3 {
			require.Zero(w, w.lookUpForPeer(inputs, 0))
		}
		require.Less(w, refused.Load()*refusalCost, int32(2*wholeAllowance))
	})
}

func TestWhatAServerCannotGiveHidesNoCloseAndIsReported(t *testing.T) {
	const tooLarge = `"error":{"code":-32600,"message":"response too large (over 1,000,000 bytes"}`
	script := hashScript(output(10).PkScript)
	for name, limit := range map[string]func(deposit chainhash.Hash, r *request) string{
		"a large transaction": func(deposit chainhash.Hash, r *request) string {
			return map[bool]string{true: tooLarge}[r.is("transaction.get", deposit)]
		},
		"a history that it refuses": func(_ chainhash.Hash, r *request) string {
			return map[bool]string{true: tooLarge}[r.is("get_history", script) || r.is("listunspent", script)]
		},
		"a history that a phone cannot hold": func(_ chainhash.Hash, r *request) string {
			if r.is("get_history", script) || r.is("listunspent", script) {
				return `"result":[` + strings.Repeat("{},", maxCommas+1) + "{}]"
			}
			return ""
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				f, funding := w.watchFunding()
				f.query.Filter.AddScript(output(10).PkScript)
				deposit, cheat := w.fund(output(10))[0], spend(funding, 0, 90_000)
				require.NoError(w, w.sim.Submit(cheat))
				w.mine(1)
				w.behind(func(r *request) string { return limit(deposit.Hash, r) })
				w.start()
				f.read(time.Minute)
				f.requireOnly(cheat)
				require.Empty(w, w.sight().ChainUnsynced)
				require.Contains(w, w.sight().Omission, "more coins")
			})
		})
	}
}

func TestASpendThatIsTooLargeToGiveLeavesThePhoneBlind(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		w.behind(func(r *request) string {
			return map[bool]string{true: `"error":"response too large"`}[r.is("transaction.get", cheat.TxHash())]
		})
		w.start()
		f.read(time.Minute)
		require.Contains(w, w.sight().Reason, "too large")
	})
}

func TestAHistoryThatASessionCannotHoldIsReadInWindows(t *testing.T) {
	for name, reused := range map[string]bool{"with fresh addresses": false, "with one": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				f, _ := w.watchFunding()
				count := 2
				if reused { // as a wallet does, which has no channel
					count, f.query.Filter = shortHistory+1, chain.NewFilter()
				}
				for n := range count {
					out := output(10 + map[bool]int{false: n}[reused])
					f.query.Filter.AddScript(out.PkScript)
					w.mineBulky(out)
				}
				w.start()
				for i, one := range w.client.servers {
					one.session.bytes = maxProvedBytes - 3*bulk/2 // so that it can hold one
					w.down[i].Store(true)                         // A new session would lack that head start.
				}
				f.read(time.Minute)
				require.Len(w, f.query.Read.Txs, count)
				require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
			})
		})
	}
}

func TestPaddingIsNotDecodedAndHidesNoWatchedWitness(t *testing.T) {
	inWorld(t, func(w *world) {
		anyone := w.fund(wire.NewTxOut(1000, []byte{txscript.OP_2, 2, 1, 1}), wire.NewTxOut(1000, []byte{txscript.OP_2, 2, 1, 1}))
		f, funding := w.watchFunding()
		claim := spend(funding, 0, 90_000)
		claim.TxIn = append([]*wire.TxIn{
			wire.NewTxIn(&anyone[0], nil, make(wire.TxWitness, 20_000)), wire.NewTxIn(&anyone[1], nil, make(wire.TxWitness, 200_000)),
		}, claim.TxIn...)
		require.NoError(w, w.sim.Force(claim))
		w.mine(1)
		w.start()
		f.read(time.Minute)
		got := f.txs[w.sim.Tip().Height][0]
		require.Equal(w, claim.TxIn[2].Witness, got.TxIn[2].Witness)
		require.Less(w, footprint(got.MsgTx), 1000)
	})
}

func TestABlockOfPaddedDustHidesNoClose(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		f.query.Filter.AddScript(output(10).PkScript)
		coins := w.fund(slices.Repeat([]*wire.TxOut{wire.NewTxOut(200_000, []byte{txscript.OP_2, 2, 1, 1})}, 140)...)
		w.mine(1)
		for _, coin := range coins {
			padded := wire.NewTxIn(&coin, nil, make(wire.TxWitness, 19_900))
			require.NoError(w, w.sim.Force(&wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{padded}, TxOut: []*wire.TxOut{output(10)}}))
		}
		w.mine(1)
		require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
		w.mine(1)
		w.start()
		f.read(time.Minute)
		require.Len(w, f.query.Read.Txs, len(coins)+1)
		require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
	})
}

func FuzzDropPadding(f *testing.F) {
	f.Add(chain.EncodeTx(spend(wire.OutPoint{}, 0, 1)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		slim, err := dropPadding(raw, nil)
		padded := func(in *wire.TxIn) bool { return len(in.Witness) > maxItems }
		if tx, whole := chain.DecodeTx(raw); whole == nil && tx.HasWitness() && !slices.ContainsFunc(tx.TxIn, padded) {
			require.NoError(t, err)
			require.Equal(t, raw, slim)
		}
	})
}

func TestAFundingsSpendWithAScriptSigIsIgnored(t *testing.T) {
	inWorld(t, func(w *world) {
		// It has a funding's shape, and needs no signature.
		key := append([]byte{2}, bytes.Repeat([]byte{1}, 32)...)
		script, _ := txscript.NewScriptBuilder().AddOp(txscript.OP_0).AddData(key).AddOp(txscript.OP_1).AddOp(txscript.OP_CHECKMULTISIG).Script()
		funded := w.fund(wire.NewTxOut(100_000, bolt3.ScriptOutput(script)), output(0))
		w.mine(1)
		splice := spend(funded[1], 0, 190_000)
		splice.AddTxIn(wire.NewTxIn(&funded[0], nil, wire.TxWitness{nil, script}))
		forged := splice.Copy()
		forged.TxIn[0].SignatureScript = []byte{txscript.OP_1}
		w.behind(func(r *request) string {
			for _, tx := range []*wire.MsgTx{splice, forged} {
				if r.is("transaction.get", tx.TxHash()) {
					return fmt.Sprintf(`"result":"%x"`, chain.EncodeTx(tx))
				}
			}
			listed := fmt.Sprintf(`"result":[{"tx_hash":"%v"},{"tx_hash":"%v"}]`, splice.TxHash(), forged.TxHash())
			return map[bool]string{true: listed}[strings.HasSuffix(r.Method, "get_history")]
		})
		w.start()
		seen := await(func(done func([]*wire.MsgTx)) { w.client.Mempool(funded[:1], done) })
		require.Len(w, seen, 1)
		require.Equal(w, splice.TxHash(), seen[0].TxHash())
	})
}

func TestAServerThatIsABlockBehindAnswersForTheMempool(t *testing.T) {
	inWorld(t, func(w *world) {
		_, funding := w.watchFunding()
		w.fronts[independent].Tell(simchain.Lag)
		w.mine(1)
		require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
		w.start()
		require.Len(w, await(func(done func([]*wire.MsgTx)) { w.client.Mempool([]wire.OutPoint{funding}, done) }), 1)
	})
}

func TestABlockThatIsSeenToArriveIsNewWhateverOurClockSays(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.MaxTipAge = 3 * time.Hour
		w.mine(1)
		time.Sleep(4 * time.Hour)
		w.start()
		require.Contains(w, w.sight().Reason, "clock")
		w.sim.Mine(time.Now().Add(-4 * time.Hour))
		time.Sleep(time.Minute)
		require.Empty(w, w.sight().ChainUnsynced)
		time.Sleep(3 * time.Hour)
		require.Equal(w, chain.Stale, w.sight().ChainUnsynced)
	})
}

func TestARestoreKeepsItsOldHeadersUntilItHasReadThem(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		w.mine(3 * int(w.cfg.Network.Period()))
		w.start()
		await(func(done func(*chain.Block)) { w.client.NextMatching(f.query, done) })
		w.client.Close()
		w.start()
		require.Zero(w, w.client.headers().Base())
		f.read(time.Minute)
		w.client.Close()
		w.start()
		require.NotZero(w, w.client.headers().Base())
	})
}

func TestNamingAnOutputInADraftSparesNoWitnessItsCheck(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		f.query.Filter.Outputs[funding] = nil
		w.start()
		require.Equal(w, 1, w.lookUpForPeer([]wire.OutPoint{funding}, 0))
		claim := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(claim))
		w.mine(1)
		forged := claim.Copy()
		clear(forged.TxIn[0].Witness)
		w.plant(forged)
		f.read(time.Minute)
		f.requireOnly(claim)
	})
}

func TestAPeersOutputsAreFoundWithNoHints(t *testing.T) {
	inWorld(t, func(w *world) {
		_, funding := w.watchFunding()
		w.start()
		require.True(w, await(func(done func([]chain.Output)) { w.client.OutputsPaying([]wire.OutPoint{funding}, nil, done) })[0].Unspent)
	})
}

func TestAPeersAllowanceLastsFromRunToRun(t *testing.T) {
	inWorld(t, func(w *world) {
		var outputs []*wire.TxOut
		for n := range 450 {
			outputs = append(outputs, output(n))
		}
		inputs, checked := w.fund(outputs...), 0
		w.mine(1)
		run := func() int {
			w.start()
			defer w.client.Close()
			return w.lookUpForPeer(inputs, 0)
		}
		for range 8 {
			checked += run()
		}
		require.InDelta(w, wholeAllowance-len(inputs)/2, checked, float64(len(inputs)/2))
		time.Sleep(time.Duration(2*len(inputs)) * unitTime)
		require.Equal(w, len(inputs), run())
	})
}

package electrum

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestOneHonestServerShowsASpendAndRelaysTheAnswer(t *testing.T) {
	for _, lie := range simchain.Lies {
		for _, liar := range []int{independent, hubs} {
			t.Run(fmt.Sprint(lie, " by ", liar), func(t *testing.T) {
				inWorld(t, func(w *world) {
					f, funding := w.watchFunding()
					w.start()
					f.read(time.Second)
					w.fronts[liar].Tell(lie)
					cheat := spend(funding, 0, 90_000)
					require.NoError(w, w.sim.Submit(cheat))
					f.read(time.Second)
					w.mine(5)
					f.read(time.Minute)
					f.requireOnly(cheat)
					if liar == hubs {
						require.Empty(w, w.sight().Reason)
					} else if lie == simchain.Lag || lie == simchain.Stall || lie == simchain.ForgeHeaders {
						require.NotEmpty(w, w.sight().ChainUnsynced)
					}

					penalty := spend(wire.OutPoint{Hash: cheat.TxHash()}, 1, 80_000)
					require.NoError(w, await(func(done func(error)) { w.client.Broadcast(penalty, done) }))
					synctest.Wait()
					require.Contains(w, w.sim.Mempool(), penalty.TxHash())
				})
			})
		}
	}
}

func TestNoForgeryReachesAReader(t *testing.T) {
	for lie, reason := range map[simchain.Lie]string{
		simchain.ForgeProofs: "Merkle proof", simchain.ForgeWitnesses: "false witness", simchain.ForgeHeaders: "is invalid",
	} {
		inWorld(t, func(w *world) {
			w.cfg.Servers = w.cfg.Servers[:1]
			f, funding := w.watchFunding()
			require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
			w.mine(1)
			w.start()
			w.fronts[independent].Tell(lie)
			synctest.Wait()
			f.read(time.Minute)
			require.Empty(w, f.txs, lie)
			require.Equal(w, w.sim.Tip(), w.client.Tip())
			require.Contains(w, w.sight().Reason, reason)
		})
	}
}

func TestWhatTheHubHidWhileAloneIsReplayed(t *testing.T) {
	for _, restart := range []bool{false, true} {
		inWorld(t, func(w *world) {
			f, funding := w.watchFunding()
			w.down[independent].Store(true)
			w.fronts[hubs].Tell(simchain.Hide)
			w.start()
			w.mine(3)
			cheat := spend(funding, 0, 90_000)
			require.NoError(w, w.sim.Submit(cheat))
			w.mine(200)
			f.read(time.Minute)
			require.Equal(w, w.sim.Tip(), f.query.After)
			require.Empty(w, f.query.Read.Txs)
			require.Contains(w, w.sight().Reason, "independent server")

			w.down[independent].Store(false)
			if restart {
				w.client.Close()
				w.start()
			}
			replay := await(func(done func(*chain.Block)) { w.client.NextMatching(f.query, done) })
			require.True(w, replay.Replay)
			require.True(w, w.sight().ChainUnsynced != "" || w.sight().Waking, "it takes no payment before it has read that")
			f.asked = nil
			f.read(time.Minute)
			f.requireOnly(cheat)
			require.Equal(w, 1, f.replays)
			require.Empty(w, w.sight().ChainUnsynced)
		})
	}
}

func TestTheHubAloneGivesNoBlockThatIsTooDeepForAReplay(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
		spentAt := f.query.After.Height + 1
		w.mine(chain.RecheckDepth + 1)
		w.down[independent].Store(true)
		w.fronts[hubs].Tell(simchain.Hide)
		w.start()
		f.read(time.Minute)
		require.Empty(w, f.txs)
		w.down[independent].Store(false)
		f.read(time.Minute)
		require.Len(w, f.txs[spentAt], 1, "which is below the first headers that it read")
		require.Equal(w, w.sim.Tip(), f.query.After)
	})
}

func TestASpendIsFollowedThroughAReorg(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		w.start()
		closing := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(closing))
		w.mine(1)
		f.read(time.Second)
		f.requireOnly(closing)
		require.NoError(w, w.sim.Reorg(time.Now(), 1))
		f.read(time.Second)
		f.requireOnly(closing)
		require.Zero(w, f.replays)

		w.client.Close()
		w.down[independent].Store(true)
		w.down[hubs].Store(true)
		w.cfg.Offline = &chain.Offline{After: time.Second}
		w.start()
		require.Equal(w, w.sim.Tip(), w.client.Tip(), "the file has the new branch")
		require.Equal(w, chain.Silent, w.sight().ChainUnsynced)
	})
}

func TestTraffic(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		for n := range 110 { // as many as a phone with a channel watches
			f.query.Filter.AddScript(output(n + 2).PkScript)
		}
		w.start()
		f.read(time.Second)
		w.traffic()
		for range 144 / 4 {
			w.mine(1)
			f.read(10 * time.Minute)
		}
		day := 4 * w.traffic()
		require.Empty(w, w.sight().ChainUnsynced)

		w.client.Close()
		w.start()
		f.read(time.Second)
		wake := w.traffic()

		w.client.Close()
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(7 * 144)
		w.start()
		f.read(time.Second)
		f.requireOnly(cheat)
		week := w.traffic()
		w.Logf("an idle day %d bytes, a wake %d, a week away %d", day, wake, week)
		require.Less(w, day, int64(400_000))
		require.Less(w, wake, int64(50_000))
		require.Less(w, week, int64(250_000))
	})
}

func TestASuspensionEndsWhatTheServersHadSaid(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		w.fronts[independent].Tell(simchain.Stall)
		w.client.Lookout().Woke(time.Now())
		time.Sleep(5 * time.Second)
		require.True(w, w.sight().Waking)
		w.fronts[independent].Tell(simchain.Honest)
		time.Sleep(time.Minute)
		require.False(w, w.sight().Waking || w.sight().ChainUnsynced != "")
	})
}

func TestDamagedFilesAreDownloadedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		w.start()
		f.read(time.Second)
		for _, at := range []int{3, 60} {
			w.client.Close()
			for _, name := range []string{headersFile, outputsFile} {
				data, err := os.ReadFile(filepath.Join(w.cfg.Dir, name))
				require.NoError(w, err)
				data[at], data[len(data)-5] = ^data[at], ^data[len(data)-5]
				require.NoError(w, os.WriteFile(filepath.Join(w.cfg.Dir, name), data, 0o600))
			}
			f.query.Filter = chain.NewFilter()
			f.query.Filter.AddOutput(funding, nil)
			w.start()
			f.read(time.Second)
		}
		closing := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(closing))
		w.mine(1)
		f.read(time.Second)
		f.requireOnly(closing)
	})
}

func TestAnotherNetworkIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.Network, w.cfg.Offline = consensus.Mainnet, &chain.Offline{After: time.Second}
		_, err := Dial(w.Context(), w.cfg)
		require.ErrorIs(w, err, errWrongNetwork)
	})
}

func TestOutputsAndTheMempool(t *testing.T) {
	inWorld(t, func(w *world) {
		at := w.fund(output(0), output(10), output(20), output(30))
		require.NoError(w, w.sim.Submit(spend(at[1], 10, 90_000)))
		w.mine(2)
		waiting := spend(at[2], 20, 90_000)
		require.NoError(w, w.sim.Submit(waiting))
		at = append(at, wire.OutPoint{Hash: waiting.TxHash()}, wire.OutPoint{Index: 7}, wire.OutPoint{Hash: at[0].Hash, Index: 1 << 31})
		hints := [][]byte{output(0).PkScript, output(10).PkScript, output(20).PkScript, output(99).PkScript, output(21).PkScript, output(0).PkScript, nil}
		var want []chain.Output
		for _, o := range at {
			want = append(want, w.sim.Output(o))
		}
		w.cfg.Dir = ""
		w.fronts[hubs].Tell(simchain.ForgeWitnesses)
		w.start()
		require.Equal(w, want, await(func(done func([]chain.Output)) { w.client.OutputsPaying(at, hints, done) }))
		w.start()
		require.Equal(w, want, await(func(done func([]chain.Output)) { w.client.Outputs(at, done) }))
		w.start()
		found := await(func(done func([]*wire.MsgTx)) { w.client.Mempool(at, done) })
		require.Len(w, found, 1)
		require.Equal(w, waiting.WitnessHash(), found[0].WitnessHash())

		w.cfg.Servers = append(w.cfg.Servers, Server{Addr: fmt.Sprint(third), Independent: true})
		w.fronts[third].Tell(simchain.Hide)
		w.start()
		require.Zero(w, await(func(done func([]chain.Output)) { w.client.OutputsPaying(at, hints, done) })[0], "the independent servers differ")
	})
}

func TestASettlementsInputsAreCheckedWithoutTheirTransactions(t *testing.T) {
	inWorld(t, func(w *world) {
		settlement := &wire.MsgTx{Version: 2, TxOut: []*wire.TxOut{wire.NewTxOut(44_000_000, output(-1).PkScript)}}
		var inputs []wire.OutPoint
		var hints [][]byte
		for n := range 450 {
			inputs, hints = append(inputs, w.fund(output(n))[0]), append(hints, output(n).PkScript)
			settlement.AddTxIn(spend(inputs[n], n, 0).TxIn[0])
		}
		w.mine(1)
		for _, round := range []string{"draft", "bump"} {
			w.start()
			w.traffic()
			for i, got := range await(func(done func([]chain.Output)) { w.client.OutputsPaying(inputs, hints, done) }) {
				require.Equal(w, w.sim.Output(inputs[i]), got, round)
			}
			w.Logf("%s: %d bytes", round, w.traffic())
			w.client.Close()
			for _, one := range w.client.servers {
				require.Empty(w, one.txs.byID)
			}
			require.NoError(w, w.sim.Submit(settlement))
		}
	})
}

func TestACheapParentGoesInWithItsChild(t *testing.T) {
	inWorld(t, func(w *world) {
		_, funding := w.watchFunding()
		w.sim.SetMempoolMinFee(ln.SatPerVByte(20))
		w.start()
		parent := spend(funding, 0, 99_800)
		child := spend(wire.OutPoint{Hash: parent.TxHash()}, 1, 80_000)
		require.True(w, chain.BelowFloor(await(func(done func(error)) { w.client.Broadcast(parent, done) })))
		require.NoError(w, await(func(done func(error)) { w.client.Broadcast(child, done) }))
		require.Len(w, w.sim.Mempool(), 2)
		w.mine(1)
		require.NoError(w, await(func(done func(error)) { w.client.Broadcast(child, done) }), "it is mined")
	})
}

func TestTheHubsServerCannotMoveTheFeeRate(t *testing.T) {
	for _, c := range []struct{ first, second, hubs, want ln.FeeRate }{
		{1000, 0, 253, 1000}, {1000, 0, 90_000, 1000}, {1000, 90_000, 1100, 1000}, {1000, 90_000, 90_000, 1000}, {253, 1000, 1100, 253}, {0, 0, 90_000, 777},
	} {
		client := &Client{lookout: &chain.Lookout{Floating: true}, fees: market{rate: 777}}
		for i, estimate := range []ln.FeeRate{c.first, c.second, c.hubs} {
			client.servers = append(client.servers, &server{Server: Server{Independent: i < 2}, findings: &findings{quote: quote{rate: estimate}}})
		}
		client.weighEstimates()
		require.Equal(t, c.want, client.FeeRate(), c)
	}
}

func TestAFloodedScriptHoldsUpNoOther(t *testing.T) {
	for _, ours := range []bool{false, true} {
		inWorld(t, func(w *world) {
			flooded := w.fund(output(10))[0]
			f, funding := w.watchFunding()
			f.query.Filter.AddForeign(flooded)
			if ours {
				f.query.Filter.AddOutput(flooded, nil)
			}
			for range 3 {
				w.fund(output(10))
			}
			cheat := spend(funding, 0, 90_000)
			require.NoError(w, w.sim.Submit(cheat))
			w.mine(1)
			w.fronts[independent].MaxHistory, w.fronts[hubs].MaxHistory = 3, 3
			w.start()
			f.read(time.Minute)
			f.requireOnly(cheat)
			require.Equal(w, ours, w.sight().ChainUnsynced != "", w.sight().Reason)
		})
	}
}

// choking is a link that stops when one script is asked about.
type choking struct {
	net.Conn
	script scriptHash
}

func (c choking) Write(data []byte) (int, error) {
	if strings.Contains(string(data), c.script.String()) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestAForeignOutputThatChokesEveryServerIsPutOff(t *testing.T) {
	inWorld(t, func(w *world) {
		poison := w.fund(output(10))[0]
		f, funding := w.watchFunding()
		f.query.Filter.AddForeign(poison)
		w.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			link, err := w.dial(ctx, addr)
			return choking{link, hashScript(output(10).PkScript)}, err
		}
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		w.start()
		f.read(foreignPatience + time.Second)
		f.requireOnly(cheat)
	})
}

// renumbering is a link to a server that claims its chain to be one difficulty period longer.
type renumbering struct{ net.Conn }

func (r renumbering) Write(data []byte) (int, error) {
	return r.Conn.Write([]byte(strings.NewReplacer("[4032,", "[2016,", "[4033,", "[2017,", "[6048,", "[4032,", ",6048]", ",4032]").Replace(string(data))))
}

func (r renumbering) Read(into []byte) (int, error) {
	n, err := r.Conn.Read(into)
	return copy(into, strings.ReplaceAll(string(into[:n]), `"height":4032`, `"height":6048`)), err
}

func TestTheFirstHeadersMustBeAtTheHeightThatTheServerSays(t *testing.T) {
	inWorld(t, func(w *world) {
		params := *consensus.Regtest.Params
		params.Name, params.BIP0034Height = "public", 1
		w.cfg.Network, w.cfg.Dir = &consensus.Network{Params: &params}, ""
		w.mine(4032 - simchain.StartHeight)
		w.start()
		require.Equal(w, w.sim.Tip(), w.client.Tip())

		w.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			link, err := w.dial(ctx, addr)
			return renumbering{link}, err
		}
		_, err := Dial(w.Context(), w.cfg)
		require.ErrorContains(w, err, "coinbase")
	})
}

func TestADepositShowsBeforeItIsMined(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		script := output(5).PkScript
		f.query.Filter.AddScript(script)
		w.start()
		deposit := w.fund(output(5))[0]
		f.read(time.Second)
		require.Equal(w, []chain.Incoming{{OutPoint: deposit, Script: script, Amount: 100_000}}, w.client.Incoming(w.Context(), [][]byte{script}))
		w.mine(1)
		require.Empty(w, w.client.Incoming(w.Context(), [][]byte{script}))
	})
}

func TestABirthdayGivesAHeight(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		time.Sleep(time.Hour)
		w.mine(20)
		require.EqualValues(w, simchain.StartHeight+1-12, w.client.HeightSince(w.Context(), time.Now().Add(-time.Minute)))
	})
}

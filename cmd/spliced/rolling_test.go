package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/lab/nextrelease"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// rolling is a hub that goes between this release, whose Program is empty, and two later ones.
type rolling struct {
	*changing
	next, later string
}

func TestARollingUpgrade(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	next, err := nextrelease.Next.Build(t.Context(), "spliced", dir)
	require.NoError(t, err)
	later, err := nextrelease.Later.Build(t.Context(), "spliced", dir)
	require.NoError(t, err)
	for name, test := range map[string]func(*rolling){
		"goes forward, back and forward under load": (*rolling).thereAndBack,
		"keeps the old release out once finalized":  (*rolling).oldProgramsReturn,
		"is not forced by a machine that skips it":  (*rolling).oneSkips,
		"finishes by itself after a crash":          (*rolling).crashWhileFinalizing,
		"rewrites a shard that a merge has emptied": (*rolling).afterAMerge,
		"can be replaced by a stop":                 (*rolling).allSkip,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(&rolling{&changing{life: beginMixed(t, "", "")}, next, later})
		})
	}
}

func TestARollingUpgradeFromTheLastRelease(t *testing.T) {
	withReleases(t, []string{lastRelease}, func(t *testing.T, old release) {
		r := &rolling{changing: &changing{life: beginMixed(t, old.program, old.program)}}
		was := format.Number(old.format)

		r.whilePaying(func() { r.restart("", r.hub[0]) })
		r.requireStage("mixed", was)
		r.run(r.keysend)
		r.whilePaying(func() { r.restart("", r.hub[1:]...) })
		r.requireStage("unfinalized", was)
		r.run(r.payInvoices, r.holdInvoices, r.orderedSettlement) // The last release must be able to read what these store.
		r.whilePaying(func() { r.restart(old.program, r.hub...) })
		r.requireStage("", was)
		r.checkBooks()
		r.whilePaying(func() {
			r.restart("", r.hub...)
			r.hub[0].Text("cluster", "finalize")
		})
		r.requireStage("", format.Newest)
		r.run(r.standardSplice, r.close, r.withdraw)
	})
}

func (r *rolling) status(m *clitest.Machine) *pb.GetClusterResponse {
	return clitest.Answer[pb.GetClusterResponse](m, "cluster", "status", "--wait", "--timeout", "3m")
}

func (r *rolling) restart(program string, machines ...*clitest.Machine) {
	for _, m := range machines {
		m.Stop(syscall.SIGTERM)
		m.Program = program
		m.Launch()
		r.status(m)
	}
}

func (r *rolling) requireStage(stage string, at format.Number) {
	r.Helper()
	for _, m := range r.hub {
		r.Until(fmt.Sprintf("%s is at stage %q of format %d", m.Dir, stage, at), func() bool {
			c := r.status(m)
			return c.Upgrade == stage && c.Format == int32(at)
		})
	}
}

func (r *rolling) metrics() (all string) {
	for _, m := range r.hub {
		_, text := get(m, "/metrics", m.Read("token"))
		all += text
	}
	return all
}

// sleeper adds a phone that has been paid, and is then offline.
func (r *rolling) sleeper() *phone {
	p := &phone{Machine: r.InitNode("sleeper", 1)[0], capacity: 500_000, local: 100_000_000}
	clitest.Start(p.Machine)
	r.connect(p)
	r.Until("the hub has three peers", func() bool { return strings.Count(r.anyHub().Text("peers"), " yes ") == 3 })
	opened := clitest.Answer[pb.OpenChannelsResponse](r.anyHub(), "open", p.ID, "500000sat")
	r.hubWallet -= p.capacity + r.Broadcast(opened.Txid)
	r.confirm()
	p.channelID = r.anyHub().Channel(opened.Channels[0]).ChannelId
	r.Until("its channel is open", func() bool { return clitest.AtRest(r.anyHub().Channel(p.channelID)) })
	r.anyHub().Text("keysend", p.ID, "100000sat")
	r.Until("it is paid", func() bool { return clitest.AtRest(r.anyHub().Channel(p.channelID)) })
	p.Stop(syscall.SIGTERM)
	return p
}

func (r *rolling) thereAndBack() {
	sleeper := r.sleeper()
	// A key that one release has bound must be the same request's at a machine of the other.
	repeat := func() {
		for _, m := range r.hub {
			r.insist(&phone{Machine: m}, "keysend", r.bob.ID, "3000sat", "--key", "once", "--json")
		}
	}
	repeat()
	r.bob.local += 3_000_000
	r.Mine(1, r.anyHub())
	r.alice.Text("splice", "in", r.alice.channelID, "100000sat")
	r.bob.Text("splice", "out", r.bob.channelID, "150000sat")
	settlement := r.settleWithBump()
	preimage := strings.Repeat("07", 32)
	held := clitest.Answer[pb.CreateInvoiceResponse](r.bob.Machine, "invoice", "hold", hashOf(preimage), "10000sat").Invoice
	paying := r.alice.Background("pay", held.Text, "--timeout", "30m")
	r.Until("the payment is held", func() bool { return strings.Contains(r.bob.Text("invoice", "show", held.PaymentHash), "held") })

	r.whilePaying(func() {
		r.restart(r.next, r.hub[0])
		r.requireStage("mixed", format.Newest)
		require.Contains(r, r.hub[1].Text("cluster", "status"), "-next")
		for _, m := range r.hub[:2] {
			require.Contains(r, m.Refusal("cluster", "finalize").Message, "machine 1 runs release")
		}
		r.hub[0].Text("cluster", "isolate", r.alice.ID, "--wait")
		repeat()
		r.restart(r.next, r.hub[1:]...)
		r.requireStage("unfinalized", format.Newest)
		require.Contains(r, r.metrics(), `spliced_upgrade{stage="unfinalized"} 1`)
		r.restart("", r.hub...)
		r.requireStage("", format.Newest)
		r.restart(r.next, r.hub...)
		r.Until("the sleeper's channel is only on disk", func() bool { return strings.Contains(r.metrics(), "spliced_channels_evicted 1") })
		r.hub[0].Text("cluster", "isolate", sleeper.ID)
		require.EqualValues(r, format.Newest+1, clitest.Answer[pb.FinalizeUpgradeResponse](r.hub[2], "cluster", "finalize").Format)
		r.requireStage("", format.Newest+1)
		r.hub[0].Text("cluster", "finalize")
		repeat()
		r.restart(r.later, r.hub...)
	})

	r.bob.Text("invoice", "settle", preimage)
	require.Contains(r, paying().Stdout, preimage)
	r.paid(r.alice, r.bob, 10_000_000, clitest.Answer[pb.GetPaymentResponse](r.alice.Machine, "payment", held.PaymentHash).Payment)
	r.confirm()
	r.hubWallet -= r.Fee(r.Tx(settlement)) - r.resized(r.alice, settlement, 100_000) - r.resized(r.bob, settlement, -150_000)
	sleeper.Program = r.later
	clitest.Start(sleeper.Machine)
	r.others = append(r.others, sleeper)
	r.checkBooks()
	r.pay(sleeper, r.alice, 5_000_000)
	r.checkBooks()
	r.requireDeposits()
}

// requireDeposits reads events that were stored in the first format.
func (r *rolling) requireDeposits() {
	events := r.follow(r.anyHub(), &pb.SubscribeEventsRequest{FromStart: true})
	defer events.Close()
	for deposits := 0; deposits < 3; {
		require.True(r, events.Receive(), events.Err())
		for _, e := range events.Msg().Events {
			if e.GetDeposit() != nil {
				deposits++
			}
		}
	}
}

func (r *rolling) oldProgramsReturn() {
	m := r.hub[2]
	data, stale := filepath.Join(m.Dir, "data"), r.TempDir()
	m.Stop(syscall.SIGTERM)
	require.NoError(r, os.CopyFS(stale, os.DirFS(data)))
	m.Launch()
	r.status(m)
	r.restart(r.next, r.hub...)

	r.whilePaying(func() {
		m.Stop(syscall.SIGTERM)
		require.Contains(r, r.hub[0].Refusal("cluster", "finalize").Message, "machine 2 is not running")
		m.Launch()
		r.requireStage("unfinalized", format.Newest)
		r.hub[0].Text("cluster", "finalize")
		for _, disk := range []struct {
			replace func()
			refusal string
		}{
			{func() {}, fmt.Sprint("it has format version ", format.Newest+1)},
			{func() { require.NoError(r, os.RemoveAll(data)) }, "has been finalized"},
			{func() {
				require.NoError(r, os.RemoveAll(data))
				require.NoError(r, os.CopyFS(data, os.DirFS(stale)))
			}, "has been finalized"},
		} {
			r.requireStage("", format.Newest+1)
			m.Stop(syscall.SIGTERM)
			disk.replace()
			m.Program = ""
			refuses(m, disk.refusal, "run")
			m.Program = r.next
			m.Launch()
		}
		r.requireStage("", format.Newest+1)
	})
	r.checkBooks()
}

func (r *rolling) anyLogged(text string) bool {
	return slices.ContainsFunc(r.hub, func(m *clitest.Machine) bool { return strings.Contains(m.Logged(), text) })
}

func (r *rolling) crashAll(program string) {
	for _, m := range r.hub {
		m.Kill()
		m.Program = program
	}
	clitest.Start(r.hub...)
}

func (r *rolling) crashWhileFinalizing() {
	r.whilePaying(func() {
		r.crashAll(r.next)
		r.requireStage("unfinalized", format.Newest)
		finalizing := r.hub[0].Background("cluster", "finalize")
		require.Eventually(r, func() bool { return r.anyLogged("is finalized") }, clitest.Patience, time.Millisecond)
		r.crashAll(r.next)
		finalizing()
		r.requireStage("", format.Newest+1)
		r.hub[1].Text("cluster", "finalize") // This only waits, since the format is committed.
		r.crashAll(r.later)
	})
	r.checkBooks()
}

func (r *rolling) afterAMerge() {
	r.run(r.keysend)
	emptied, kept := fmt.Sprint(r.shardOf(r.alice.ID)), fmt.Sprint(r.shardOf(r.bob.ID))
	r.hub[0].Text("cluster", "merge", emptied, kept, "--wait")
	r.crashAll(r.next)
	r.requireStage("unfinalized", format.Newest)
	r.hub[0].Text("cluster", "finalize")
	r.crashAll(r.later)
	r.status(r.hub[0])
	r.whilePaying(func() { r.hub[0].Text("cluster", "split", kept, "--wait") })
	r.checkBooks()
}

func (r *rolling) oneSkips() {
	m := r.hub[1]
	r.status(m)
	r.whilePaying(func() {
		for _, program := range []string{r.later, r.next} {
			m.Stop(syscall.SIGTERM)
			before := len(m.Logged())
			m.Program = program
			m.Launch()
			r.Until("it says why it has no link", func() bool {
				return strings.Contains(m.Logged()[before:], "runs another release") && strings.Contains(m.Logged()[before:], "msg=started")
			})
		}
		m.Stop(syscall.SIGTERM)
		require.NoError(r, os.RemoveAll(filepath.Join(m.Dir, "data")))
		m.Program = ""
		m.Launch()
		r.requireStage("", format.Newest)
	})
	r.checkBooks()
}

// allSkip also has one phone skip a release, and the other take each in turn.
func (r *rolling) allSkip() {
	r.run(r.keysend)
	r.alice.Stop(syscall.SIGTERM)
	r.alice.Program = r.next
	clitest.Start(r.alice.Machine)
	r.Until("her rows are rewritten", func() bool { return strings.Contains(r.alice.Logged(), "all stored data is in the new format") })
	for _, m := range r.life.machines() {
		m.Stop(syscall.SIGTERM)
		m.Program = r.later
	}
	clitest.Start(r.life.machines()...)
	r.checkBooks()
	r.run(r.holdInvoices)
	r.requireDeposits()
}

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// ticketFee is the hub's, in msat, for what payBob pays.
const ticketFee = 1432

func (v *village) payBob() (hash string) {
	invoice := clitest.Answer[pb.CreateInvoiceResponse](v.bob, "invoice", "create", "4321sat").Invoice
	v.Until("bob is paid", func() bool { return v.alice.Try("pay", invoice.Text).Status == 0 })
	return invoice.PaymentHash
}

// completeForwards waits out the gaps that a slow shard causes.
func (v *village) completeForwards(m *clitest.Machine, args ...string) (page *pb.ListForwardsResponse) {
	v.Until("the history is complete", func() bool {
		page = clitest.Answer[pb.ListForwardsResponse](m, append([]string{"forwards"}, args...)...)
		for _, f := range page.Forwards {
			if f.IncomingNodeId == "" || f.OutgoingNodeId == "" {
				return false
			}
		}
		return len(page.Gaps) == 0
	})
	return page
}

func forwardedHashes(page *pb.ListForwardsResponse) (hashes []string) {
	for _, f := range page.Forwards {
		hashes = append(hashes, f.PaymentHash)
	}
	return hashes
}

func TestSupportFindsACustomersPayments(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	paid, cancelled := v.payBob(), invoiceFrom(v.bob)
	v.bob.Text("invoice", "cancel", cancelled.PaymentHash)
	v.Until("bob refuses", func() bool { return !v.alice.Refusal("pay", cancelled.Text).Retryable })
	v.rest()
	v.hub.Kill()
	clitest.Start(v.hub)
	v.rest()

	page := v.completeForwards(v.hub, paid, "--status", "settled")
	require.Len(t, page.Forwards, 1)
	f := page.Forwards[0]
	require.Equal(t, []any{v.channels[0], v.channels[1], v.alice.ID, v.bob.ID, int64(4_321_000), int64(ticketFee), ""},
		[]any{f.IncomingChannel, f.OutgoingChannel, f.IncomingNodeId, f.OutgoingNodeId, f.AmountMsat, f.FeeMsat, f.Cause})
	require.Contains(t, v.hub.Refusal("payment", paid).Message, "spliced forwards")
	require.Contains(t, v.hub.Text("forwards", cancelled.PaymentHash), "the next node failed it (rejected)")
	page = v.completeForwards(v.hub, "--peer", v.bob.ID, "--page-size", "1")
	require.Equal(t, []string{cancelled.PaymentHash}, forwardedHashes(page))
	require.Contains(t, forwardedHashes(v.completeForwards(v.hub, "--channel", v.channels[0], "--page-token="+page.NextPageToken)), paid)
	require.Contains(t, v.hub.Text("forwards", "--until", "2020-01-01"), "No forwards were found")
	for field, args := range map[string][]string{
		"payment_hash": {strings.Repeat("0", 64)}, "node_id": {"--peer", "alice"}, "page_token": {"--page-token", "AA"},
		"channel": {"--peer", v.bob.ID, "--channel", v.channels[0]},
	} {
		require.Equal(t, field, v.hub.Refusal(append([]string{"forwards"}, args...)...).Field)
	}
	require.Equal(t, "unsupported", v.alice.Refusal("forwards").Code)

	require.Regexp(t, fmt.Sprintf("(?m)^%s,%s,open,.*,1,4321000,%d,0,0,0$", v.channels[0], v.alice.ID, ticketFee), v.hub.Text("export", "--by-channel"))
	require.Equal(t, "No channels.", v.hub.Text("channels", "--idle", "30d"))
	rich := v.hub.Text("channels", "--idle", "0d", "--min-local", "600000sat")
	require.Regexp(t, v.channels[0]+" .* 4321sat +1432msat", rich)
	require.NotContains(t, rich, v.channels[1])

	readOnly := v.hub.Text("token", "read-only")
	for _, path := range []string{"/funds", "/search?q=" + v.alice.ID} {
		for token, want := range map[string]int{"": 401, v.hub.Text("token", "invoice"): 403} {
			status, _ := get(v.hub, path, token)
			require.Equal(t, want, status, path)
		}
	}
	support := v.hub.Text("token", "create", "support", "--methods", "read-only,ListForwards", "--expires", "never")
	for token, may := range map[string]bool{readOnly: false, support: true} {
		_, found := get(v.hub, "/search?q="+v.alice.ID, token)
		require.Contains(t, found, v.channels[0])
		require.Equal(t, may, strings.Contains(found, paid))
	}
	t.Run("browser", func(t *testing.T) {
		link := strings.Replace(v.hub.Text("page"), readOnly, support, 1)
		for query, wanted := range map[string][]string{
			v.alice.ID:        {"Customer", v.channels[0], paid, "failed: the next node failed it", `<span id="fees">1.432<`, `<dd id="local">1,200,001<`, "<h2>Alarms"},
			paid:              {`href="#q=` + v.alice.ID, `href="#q=` + v.bob.ID, `<td class="good">settled`},
			"%3Cimg%20src%3E": {"Search for a node id of 66 hex digits"},
		} {
			dom := browseUntil(t, link+"&q="+query, wanted...)
			require.NotContains(t, dom, support)
			require.NotContains(t, dom, "<img")
		}
	})

	v.hub.Stop(syscall.SIGTERM)
	turnOn := v.hub.Edit("spliced.toml", "keep_days = 30", "keep_days = 0")
	clitest.Start(v.hub)
	unrecorded := v.payBob()
	require.Equal(t, "unsupported", v.hub.Refusal("forwards").Code)
	v.hub.Stop(syscall.SIGTERM)
	turnOn()
	clitest.Start(v.hub)
	require.Contains(t, v.hub.Text("forwards", unrecorded), "Incomplete: forwards that ended from")
}

func TestTheHistoryOutlivesAMachineAndAMerge(t *testing.T) {
	t.Parallel()
	w, addrs := clitest.NewWorld(t), clitest.FreeAddrs(3)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", addrs)
	v := &village{World: w, hub: hub[0], alice: w.InitNode("alice", 1)[0], bob: w.InitNode("bob", 1)[0], addr: addrs}
	hub[1].Launch()
	hub[2].Launch()
	v.open()
	paid := []string{v.payBob()}
	move := clitest.Answer[pb.SplitShardResponse](v.hub, "cluster", "isolate", v.bob.ID, "--wait", "--timeout", "3m").Move
	paid = append(paid, v.payBob())
	v.hub.Text("cluster", "merge", fmt.Sprint(move.ToShard), fmt.Sprint(move.FromShard), "--wait", "--timeout", "3m")
	paid = append(paid, v.payBob())
	hub[1].Kill()
	paid = append(paid, v.payBob())
	require.ElementsMatch(t, paid, forwardedHashes(v.completeForwards(hub[2], "--peer", v.alice.ID, "--status", "settled")))

	require.NoError(t, os.RemoveAll(filepath.Join(hub[1].Dir, "forwards")))
	require.NoError(t, os.RemoveAll(filepath.Join(hub[1].Dir, "data")))
	clitest.Start(hub[1])
	require.ElementsMatch(t, paid, forwardedHashes(v.completeForwards(hub[1], "--peer", v.bob.ID, "--status", "settled")))
	require.EqualValues(t, len(paid)*ticketFee, v.hub.Channel(v.channels[1]).Activity.Outgoing.FeesMsat)
}

func TestTheHistoryOutlivesTheReplacementOfEveryDisk(t *testing.T) {
	t.Parallel()
	w, addrs := clitest.NewWorld(t), clitest.FreeAddrs(3)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", addrs)
	v := &village{World: w, hub: hub[0], alice: w.InitNode("alice", 1)[0], bob: w.InitNode("bob", 1)[0], addr: addrs}
	hub[1].Launch()
	hub[2].Launch()
	v.open()
	paid := []string{v.payBob(), v.payBob()} // The copy of a group brings only its last batch.
	v.completeForwards(v.hub)
	// A machine that keeps its groups joins them before it has looked for gaps, as one with a large history always does.
	for _, lost := range [][]string{{"forwards", "data"}, {"forwards"}} {
		for _, m := range hub {
			m.Stop(syscall.SIGTERM)
			for _, folder := range lost {
				require.NoError(t, os.RemoveAll(filepath.Join(m.Dir, folder)))
			}
			clitest.Start(m)
			m.Text("cluster", "status", "--wait", "--timeout", "3m")
		}
		require.ElementsMatch(t, paid, forwardedHashes(v.completeForwards(v.hub, "--status", "settled")))
	}

	// So small a history may be copied before anything else has settled. It cannot be while the others' files are hidden.
	v.hub.Stop(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(filepath.Join(v.hub.Dir, "forwards")))
	files, err := filepath.Glob(filepath.Join(filepath.Dir(v.hub.Dir), "*", "forwards", "*.log1"))
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		require.NoError(t, os.Rename(file, file+".hidden"))
	}
	clitest.Start(v.hub)
	waitsOrNeedsNone := func() bool {
		if why := clitest.Answer[pb.GetClusterResponse](v.hub, "cluster", "status").Unsettled; why != "" {
			return strings.Contains(why, "has yet to copy the history of forwards")
		}
		return len(clitest.Answer[pb.ListForwardsResponse](v.hub, "forwards").Gaps) == 0
	}
	for deadline := time.Now().Add(3 * time.Minute); !waitsOrNeedsNone(); time.Sleep(200 * time.Millisecond) {
		require.False(t, time.Now().After(deadline), "the cluster never waited for the history")
	}
	for _, file := range files {
		require.NoError(t, os.Rename(file+".hidden", file))
	}
	require.ElementsMatch(t, paid, forwardedHashes(v.completeForwards(v.hub, "--status", "settled")))
}

func TestTheHistoryOutlivesTheDrainOfEveryMachine(t *testing.T) {
	t.Parallel()
	w, addrs := clitest.NewWorld(t), clitest.FreeAddrs(3)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", addrs)
	v := &village{World: w, hub: hub[0], alice: w.InitNode("alice", 1)[0], bob: w.InitNode("bob", 1)[0], addr: addrs}
	hub[1].Launch()
	hub[2].Launch()
	v.open()
	paid := v.payBob()
	var heir *clitest.Machine
	for i := range hub {
		at := strings.Split(clitest.FreeAddrs(3), ",")
		heir = w.Machine(filepath.Join(w.Root, fmt.Sprint("heir", i)), v.hub.ID)
		v.hub.Text("cluster", "add", heir.Dir, "--mesh", at[0], "--listen", at[1], "--api", at[2])
		heir.Launch()
	}
	for i := range hub {
		v.Until("the drain is accepted", func() bool { return v.hub.Try("cluster", "drain", fmt.Sprint(i)).Status == 0 })
	}
	v.hub.Text("cluster", "status", "--wait", "--timeout", "3m")
	for _, m := range hub {
		m.Kill()
	}
	require.Equal(t, []string{paid}, forwardedHashes(v.completeForwards(heir, "--status", "settled")))
}

func TestAMachineThatKeepsNoHistoryHoldsUpNeitherAWaitNorItsDrain(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 4, "--hub", "--shards", "2", "--replicas", "3", "--listen", clitest.FreeAddrs(4))
	hub[3].Edit("spliced.toml", "keep_days = 30", "keep_days = 0")
	clitest.Start(hub...)
	for _, m := range hub {
		m.Text("cluster", "status", "--wait", "--timeout", "3m")
	}
	w.Until("the drain is accepted", func() bool { return hub[0].Try("cluster", "drain", "3").Status == 0 })
	hub[0].Text("cluster", "status", "--wait", "--timeout", "3m")
}

func TestTheHistoryIsCopiedUnderALeaderThatKeepsNone(t *testing.T) {
	t.Parallel()
	w, addrs := clitest.NewWorld(t), clitest.FreeAddrs(3)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "1", "--listen", addrs)
	v := &village{World: w, hub: hub[0], alice: w.InitNode("alice", 1)[0], bob: w.InitNode("bob", 1)[0], addr: addrs}
	hub[1].Launch()
	hub[2].Launch()
	v.open()
	paid := []string{v.payBob(), v.payBob()}
	v.completeForwards(v.hub)

	leader, emptied, holder := hub[1], hub[0], hub[2] // The shard's lead goes home to machine 1.
	// A start ends with a checkpoint, so that the next replays no forwards from the log.
	emptied.Stop(syscall.SIGTERM)
	clitest.Start(emptied)
	emptied.Text("cluster", "status", "--wait", "--timeout", "3m")
	leader.Stop(syscall.SIGTERM)
	leader.Edit("spliced.toml", "keep_days = 30", "keep_days = 0")
	clitest.Start(leader)
	v.Until("it leads again", func() bool {
		return clitest.Answer[pb.GetClusterResponse](leader, "cluster", "status").Groups[1].Role == "leader"
	})
	emptied.Stop(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(filepath.Join(emptied.Dir, "forwards")))
	clitest.Start(emptied)
	emptied.Text("cluster", "status", "--wait", "--timeout", "3m")
	holder.Kill()
	require.ElementsMatch(t, paid, forwardedHashes(clitest.Answer[pb.ListForwardsResponse](emptied, "forwards", "--status", "settled")))
}

func TestTheTreasuryTopsUpAndReclaims(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	v.hub.Stop(syscall.SIGTERM)
	v.hub.Edit("spliced.toml", `every = "1h"`, `every = "never"`)
	v.hub.Edit("spliced.toml", `reclaim_after = "never"`, `reclaim_after = "1s"`)
	v.hub.Edit("spliced.toml", "# To keep a merchant", fmt.Sprintf("[[treasury.top_up]]\nid = %q\nbelow_sat = 700000\nto_sat = 900000\n#", v.bob.ID))
	undo := v.hub.Edit("spliced.toml", "to_sat = 900000", "to_sat = 9000")
	refuses(v.hub, "treasury.top_up[0].to_sat", "run", "--check")
	undo()
	clitest.Start(v.hub)
	v.Until("both are queued", func() bool {
		return clitest.Answer[pb.ListSettlementsResponse](v.hub, "settlement", "list").Waiting == 2 &&
			v.hub.Channel(v.channels[0]).Online && v.hub.Channel(v.channels[1]).Online
	})
	v.Until("both have locked", func() bool {
		v.hub.Try("settlement", "run")
		v.Mine(1, v.hub, v.alice, v.bob)
		return v.hub.Channel(v.channels[0]).LocalMsat <= 100_000_000 && v.hub.Channel(v.channels[1]).LocalMsat == 900_000_000
	})
	reclaimed := v.hub.Channel(v.channels[0])
	require.GreaterOrEqual(t, reclaimed.LocalMsat, int64(60_000_000), "what it keeps, and its reserve")
	require.EqualValues(t, 400_000_000, reclaimed.RemoteMsat)
}

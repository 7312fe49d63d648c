package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// changing is a life whose hub changes its machines while the phones pay each other.
type changing struct {
	*life
	machines []*clitest.Machine // by number
	sent     int
}

func TestPaymentsFlowWhileTheMachinesChange(t *testing.T) {
	t.Parallel()
	c := &changing{life: &life{World: clitest.NewWorld(t), shards: 5, fixedShards: true}}
	c.start()
	c.open()
	c.checkBooks()
	c.machines = append(c.machines, c.hub...)
	c.refusals()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"add a machine", c.grow},
		{"drain one", c.drain},
		{"replace a dead one, which then returns", c.replace},
		{"restart each", c.restartEach},
	} {
		began := time.Now()
		paid, slowest := c.whilePaying(step.run)
		c.checkBooks()
		t.Logf("%s: %v, %d payments, the slowest in %v", step.name, time.Since(began).Round(time.Millisecond), paid, slowest)
	}
	c.loseTwo()
	c.whilePaying(func() {})
	c.checkBooks()
	c.loseTheLastFounder()
	c.whilePaying(func() {})
	c.checkBooks()
	for _, m := range append(c.hub, c.alice.Machine, c.bob.Machine) {
		m.Stop(syscall.SIGTERM)
	}
}

// whilePaying has each phone pay the other, from before change begins until after it has ended. Every
// payment must succeed, under its key, and show at the payee.
func (c *changing) whilePaying(change func()) (paid int, slowest time.Duration) {
	var mu sync.Mutex
	var payers sync.WaitGroup
	var entries []func()
	changed := make(chan struct{})
	for i, from := range c.phones() {
		to := c.phones()[1-i]
		hint := to.Text("hint")
		payers.Go(func() {
			for last := false; !last; {
				select {
				case <-changed:
					last = true
				case <-time.After(20 * time.Millisecond):
				}
				mu.Lock()
				c.sent++
				key, amount := fmt.Sprint("payment ", c.sent), int64(10_000+c.sent)
				mu.Unlock()
				began := time.Now()
				payment := c.insist(from, "keysend", to.ID, fmt.Sprint(amount, "msat"), "--hint", hint, "--key", key, "--json")
				if payment == nil {
					return
				}
				mu.Lock()
				slowest = max(slowest, time.Since(began).Round(time.Millisecond))
				entries = append(entries, func() {
					c.paid(from, to, amount, payment)
					invoice := clitest.Answer[pb.GetInvoiceResponse](to.Machine, "invoice", "show", payment.PaymentHash).Invoice
					require.Equal(c, pb.InvoiceStatus_INVOICE_STATUS_PAID, invoice.Status)
					require.Equal(c, amount, invoice.ReceivedMsat)
				})
				mu.Unlock()
			}
		})
	}
	func() {
		defer payers.Wait()
		defer close(changed)
		change()
	}()
	require.False(c, c.Failed())
	for _, enter := range entries {
		enter()
	}
	return len(entries), slowest
}

// insist repeats a payment for as long as its failure is retryable.
func (c *changing) insist(from *phone, args ...string) *pb.Payment {
	r := from.Insist(args...)
	var answer pb.KeysendResponse
	if assert.Zero(c, r.Status, "%v: %s", args, r.Stderr) {
		assert.NoError(c, protojson.Unmarshal([]byte(r.Stdout), &answer))
	}
	return answer.Payment
}

func (c *changing) use(numbers ...int) {
	c.hub = nil
	for _, n := range numbers {
		c.hub = append(c.hub, c.machines[n])
	}
}

// settled waits as an operator would, and then checks how many of the six groups each machine holds.
func (c *changing) settled(m *clitest.Machine) (holds []int32) {
	cluster := clitest.Answer[pb.GetClusterResponse](m, "cluster", "status", "--wait", "--timeout", "3m")
	for _, machine := range cluster.Machines {
		holds = append(holds, machine.Holds)
		require.Equal(c, machine.Holds > 0, machine.Leads > 0, "machine %d", machine.Index)
	}
	return holds
}

// add makes a machine's directory, with new addresses unless it is given a mesh and a peer address.
func (c *changing) add(addrs ...string) *clitest.Machine {
	addrs = append(addrs, strings.Split(clitest.FreeAddrs(3-len(addrs)), ",")...)
	m := c.Machine(filepath.Join(c.Root, "at "+addrs[2]), c.hub[0].ID)
	number := int(clitest.Answer[pb.AddMachineResponse](c.anyHub(),
		"cluster", "add", m.Dir, "--mesh", addrs[0], "--listen", addrs[1], "--api", addrs[2]).Machine)
	if number == len(c.machines) {
		c.machines = append(c.machines, nil)
	}
	c.machines[number] = m
	return m
}

func (c *changing) refusals() {
	hub, dir := c.hub[0], filepath.Join(c.Root, "unused")
	second := clitest.Answer[pb.GetClusterResponse](hub, "cluster", "status", "--wait").Machines[1]
	require.Contains(c, hub.Refusal("cluster", "drain", "1").Message, "add one first")
	require.Equal(c, "not_found", hub.Refusal("cluster", "drain", "3").Code)
	require.Equal(c, "machine", hub.Refusal("cluster", "drain", "one").Field)
	require.Equal(c, "--mesh", hub.Refusal("cluster", "add", dir, "--listen", second.Address).Field)
	require.Equal(c, "conflict", hub.Refusal("cluster", "add", dir, "--mesh", second.MeshAddress, "--listen", second.Address).Code)
	fresh := strings.Split(clitest.FreeAddrs(2), ",")
	require.Contains(c, hub.Refusal("cluster", "add", c.hub[1].Dir, "--mesh", fresh[0], "--listen", fresh[1]).Message, "not empty")
	require.Equal(c, "unsupported", c.alice.Refusal("cluster", "add", dir, "--mesh", fresh[0], "--listen", fresh[1]).Code)
	require.NoDirExists(c, dir)
	require.Equal(c, []int32{6, 6, 6}, c.settled(hub))
}

func (c *changing) grow() {
	m := c.add()
	late := c.hub[0].Refusal("cluster", "status", "--wait", "--timeout", "1s")
	require.True(c, late.Retryable)
	m.Launch()
	require.ElementsMatch(c, []int32{4, 4, 5, 5}, c.settled(m))
	c.use(0, 1, 2, 3)
}

func (c *changing) drain() {
	c.machines[2].Text("cluster", "drain", "0")
	require.Equal(c, []int32{0, 6, 6, 6}, c.settled(c.machines[2]))
	c.machines[0].Stop(syscall.SIGTERM)
	c.use(1, 2, 3)
	require.Len(c, clitest.Answer[pb.GetInfoResponse](c.anyHub(), "info").Addresses, 3)
}

func (c *changing) replace() {
	dead := c.machines[1]
	dead.Kill()
	c.use(2, 3)
	c.add().Launch()
	c.anyHub().Text("cluster", "drain", "1")
	require.Equal(c, []int32{0, 0, 6, 6, 6}, c.settled(c.machines[4]))
	c.use(2, 3, 4)

	clitest.Start(dead)
	require.Equal(c, []int32{0, 0, 6, 6, 6}, c.settled(dead))
	dead.Stop(syscall.SIGTERM)
}

func (c *changing) restartEach() {
	for _, m := range c.hub {
		before := len(m.Logged())
		m.Stop(syscall.SIGTERM)
		require.Contains(c, m.Logged()[before:], "handing over")
		m.Launch()
		require.Equal(c, []int32{0, 0, 6, 6, 6}, c.settled(m))
	}
}

// loseTheLastFounder leaves the phones, which were only ever given the founders' addresses, with what they
// have stored.
func (c *changing) loseTheLastFounder() {
	c.add().Launch()
	c.anyHub().Text("cluster", "drain", "2")
	require.Equal(c, []int32{0, 0, 0, 6, 6, 6}, c.settled(c.machines[5]))
	c.machines[2].Stop(syscall.SIGTERM)
	c.use(3, 4, 5)
	for _, p := range c.phones() {
		p.Kill()
		clitest.Start(p.Machine)
	}
}

// loseTwo destroys one disk and rolls another back. The hub must stop and say why, until the operator
// vouches for what is left.
func (c *changing) loseTwo() {
	survivor, restored, destroyed := c.machines[2], c.machines[3], c.machines[4]
	data, backup := filepath.Join(restored.Dir, "data"), c.TempDir()
	restored.Stop(syscall.SIGTERM)
	require.NoError(c, os.CopyFS(backup, os.DirFS(data)))
	restored.Launch()
	c.settled(restored)
	c.whilePaying(func() { time.Sleep(time.Second) })
	c.checkBooks()
	lost := clitest.Answer[pb.GetClusterResponse](survivor, "cluster", "status", "--wait").Machines[4]
	// An idle hub still commits a record for each reading of its load, so the machines need not ever be seen at the same index.
	for _, m := range c.hub {
		theirs := clitest.Answer[pb.GetClusterResponse](m, "cluster", "status").Groups
		c.Until("the survivor has every record", func() bool {
			ours := clitest.Answer[pb.GetClusterResponse](survivor, "cluster", "status").Groups
			for i, g := range theirs {
				if ours[i].AppliedIndex < g.AppliedIndex {
					return false
				}
			}
			return true
		})
	}

	clitest.Kill(restored, destroyed)
	require.NoError(c, os.RemoveAll(data))
	require.NoError(c, os.CopyFS(data, os.DirFS(backup)))
	c.use(2)
	c.Until("the survivor has no leader", func() bool { return strings.Contains(survivor.Text("cluster", "status"), "0 of 6 groups") })
	c.add(lost.MeshAddress, lost.Address).Launch()
	restored.Launch()
	c.Until("the machine says why it waits", func() bool {
		return strings.Count(restored.Try("cluster", "status").Stdout, "old or empty disks") == 6
	})
	require.Equal(c, "no_answer", survivor.Refusal("balance", "--timeout", "2s").Code)

	require.EqualValues(c, 6, clitest.Answer[pb.OverrideRestartResponse](restored, "cluster", "override", "--this-disk-is-current").Groups)
	c.use(2, 3, 4)
	require.Equal(c, []int32{0, 0, 6, 6, 6}, c.settled(c.machines[4]))
	c.checkBooks()
}

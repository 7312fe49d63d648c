package shipping

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
	"harborlane.example/spliced/internal/money/recovery"
)

// underWay is the key of a payment that never ends.
const underWay = "under way"

// script is an App that runs the functions that it is given, and answers each call with Done.
type script struct {
	env    group.Env
	device *device
}

func (script) Stop() {}

func (s script) Step(events []any) (never time.Time) {
	if s.env.Self() == shard {
		if news := s.device.News(); news.Restored || news.Forgetful {
			s.env.Put([]byte(keyspace.Vault+"doubt"), []byte{1})
			s.device.heard = append(s.device.heard, news)
		}
	}
	for _, event := range events {
		switch e := event.(type) {
		case func(group.Env):
			e(s.env)
		case *recovery.Unacknowledged:
			e.Withheld = e.Waiting
			s.device.withheld = append(s.device.withheld, e.Waiting...)
		case *group.Call:
			switch keyed, ok := e.Request.(*op.Keyed); {
			case ok && reflect.DeepEqual(keyed.Request, &op.Pay{Key: underWay}):
			case ok && keyed.Refusal != nil && !reflect.DeepEqual(keyed.Request, &op.Withdraw{Key: carriedOut}):
				e.Reply(&op.Refused{Error: keyed.Refusal})
			case s.device.handle != nil:
				s.device.handle(s.env, e.Request)
				fallthrough
			default:
				e.Reply(&op.Done{})
			}
		}
	}
	return never
}

// bench is a wallet's vault, and a clock.
type bench struct {
	require.TestingT
	*grouptest.World
	ctx    context.Context
	vault  *vaulttest.Vault
	ring   *keys.Ring
	random *rand.ChaCha8
}

func newBench(t *testing.T, seed uint64) *bench {
	b := &bench{TestingT: t, ctx: t.Context(), World: grouptest.New(seed), ring: keys.NewRing([32]byte{1}), random: rand.NewChaCha8([32]byte{byte(seed)})}
	b.vault = vaulttest.New(b.Now)
	b.vault.Quota.WriteEvery = 0
	return b
}

// Call implements link.Caller.
func (b *bench) Call(ctx context.Context, request any) (any, error) {
	return b.vault.Call(ctx, b.ring.NodeID(), request)
}

// read returns what a new device would find.
func (b *bench) read() (*Copy, error) {
	c := &Copy{Vault: b, Ring: b.ring}
	if err := c.Look(b.ctx, false); err != nil {
		return c, err
	}
	return c, c.Read(b.ctx)
}

// look returns the head, whether or not that has a state.
func (b *bench) look() *Copy {
	c := &Copy{Vault: b, Ring: b.ring}
	if err := c.Look(b.ctx, false); !NoState(err) {
		require.NoError(b, err)
	}
	return c
}

func (b *bench) mustRead() *Copy {
	c, err := b.read()
	require.NoError(b, err)
	return c
}

// device is a phone whose calls to the vault wait until the test serves them.
type device struct {
	*bench
	*Shipper
	claim  Claim
	groups [groups]*grouptest.Group
	calls  []pendingCall
	heard  []recovery.VaultNews
	// withheld has every transaction that the wallet has been asked about.
	withheld []chainhash.Hash
	// handle, if set, is shown each request that is not refused.
	handle func(group.Env, any)
	// leaves and imprint are for its Config.
	leaves  bool
	imprint uint64
	// badRead is the number of the one among its reads that fails.
	reads, badRead int
}

type pendingCall struct {
	request any
	done    func(*vault.Head, error)
}

func (b *bench) newDevice(claim Claim) *device {
	d, node := &device{bench: b, claim: claim}, b.NewNode()
	d.newShipper()
	for i := range d.groups {
		d.groups[i] = node.Add(group.Index(i), func(env group.Env) group.App {
			return d.Wrap(func(env group.Env) group.App { return script{env, d} })(badDisk{env, d})
		})
	}
	return d
}

// enrolled returns a device that has sealed.
func (b *bench) enrolled() *device {
	d := b.newDevice(NewClaim(b.random))
	d.rest()
	require.True(b, d.now().Sealed)
	return d
}

func (d *device) newShipper() {
	d.Shipper = New(Config{Ring: d.ring, Claim: d.claim, Token: d.vault.Token, Leave: d.leaves, Imprint: d.imprint, Call: func(request any, done func(*vault.Head, error)) {
		d.calls = append(d.calls, pendingCall{request, done})
	}})
}

func (d *device) now() Status {
	status, _ := d.Watch()
	return status
}

// restart keeps the calls that are on their way, which may still arrive.
func (d *device) restart(disks ...grouptest.Disk) {
	for i, g := range d.groups {
		if g.Stop(); disks != nil {
			g.SetDisk(disks[i])
		}
	}
	d.newShipper()
	for _, g := range d.groups {
		g.Restart()
	}
}

func (d *device) disks() []grouptest.Disk {
	return []grouptest.Disk{d.groups[0].Disk(), d.groups[1].Disk()}
}

var errLost = errors.New("the answer is lost")

// arrive has the vault take the oldest call, and returns the delivery of its answer.
func (d *device) arrive() (answer func(lost bool)) {
	c := d.calls[0]
	d.calls = d.calls[1:]
	got, err := d.Call(d.ctx, c.request)
	head, _ := got.(*vault.Head)
	return func(lost bool) {
		if lost {
			head, err = nil, errLost
		}
		c.done(head, err)
	}
}

// serve answers calls until there are no more. No time passes.
func (d *device) serve() {
	for d.Run(); len(d.calls) > 0; d.Run() {
		d.arrive()(false)
	}
}

// rest serves for long enough to seal.
func (d *device) rest() {
	for range 2 * maxRetry / writeWithin {
		d.serve()
		d.Advance(writeWithin)
	}
	d.serve()
}

// emit has the shard write a row, with an effect. The result says whether that has left.
func (d *device) emit(about any) (left *bool) {
	left = new(bool)
	d.groups[shard].Submit(func(env group.Env) {
		env.Put([]byte("row"), []byte{byte(d.Rand.Uint32())})
		env.Emit(about, func() { *left = true })
	})
	d.Run()
	return left
}

// rowsOf leaves out the journal.
func rowsOf(s group.Store) map[string]string {
	rows := map[string]string{}
	s.Scan(nil, nil, func(key, value []byte) bool {
		if !bytes.HasPrefix(key, []byte(keyspace.Vault)) {
			rows[string(key)] = string(value)
		}
		return true
	})
	return rows
}

package service

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower/towertest"
	"harborlane.example/spliced/internal/lab/simchain"
)

var issuer = token.Issuer{Secret: curve.Scalar{1}}

func open(t testing.TB, files vfs.FS, dir string) (s *Service, enrolment string) {
	enrolment, err := issuer.Issue(token.Terms{Name: "test", Uses: 1 << 20})
	require.NoError(t, err)
	s, err = Open(Config{FS: files, Dir: dir, Chain: simchain.New(time.Now()).Source(), Tokens: issuer, Raise: func(any) {}, Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s, enrolment
}

func (s *Service) read(txs ...*wire.MsgTx) {
	b := chain.NewBlock(s.At().Height+1, &wire.MsgBlock{Transactions: txs})
	s.step(func() { s.tower.Connect(b) })
}

func TestAPowerCutAmidCallsLosesNoSecretThatWasAcknowledged(t *testing.T) {
	const channels, updates = 8, 40
	files := vfs.NewCrashableMem()
	s, enrolment := open(t, files, "tower")
	var mu sync.Mutex
	var acknowledged, atCut [channels]uint64
	var left vfs.FS
	var calling sync.WaitGroup
	for n := range channels {
		calling.Go(func() {
			c := towertest.New(n)
			for revoked := uint64(1); revoked <= updates; revoked++ {
				if _, err := s.Call(t.Context(), c.Caller, c.Update(enrolment, revoked)); err != nil {
					t.Error(err)
				}
				mu.Lock()
				if acknowledged[n] = revoked; n == 0 && revoked == updates/2 {
					atCut, left = acknowledged, files.CrashClone(vfs.CrashCloneCfg{})
				}
				mu.Unlock()
			}
		})
	}
	calling.Wait()

	s, _ = open(t, left, "tower")
	var cheats []*wire.MsgTx
	for n, revoked := range atCut {
		if c := towertest.New(n); revoked > 0 {
			cheats = append(cheats, c.Commitment(revoked-1, c.Delayed(revoked-1, 50_000)))
		}
	}
	s.read(cheats...)
	for range towertest.Delay {
		s.read()
	}
	s.step(func() { require.Len(t, s.tower.Act(ln.MinFeeRate), len(cheats)) })
}

func TestATowerThatHasLostItsLogStartsOnlyOnceThatIsAccepted(t *testing.T) {
	files := vfs.NewCrashableMem()
	s, enrolment := open(t, files, "tower")
	c := towertest.New(0)
	_, err := s.Call(t.Context(), c.Caller, c.Update(enrolment, 1))
	require.NoError(t, err)
	cfg := s.cfg
	cfg.FS = files.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, cfg.FS.RemoveAll("tower/log"))
	_, err = Open(cfg)
	require.ErrorContains(t, err, "accept-loss")
	for _, want := range []bool{true, false} {
		lost, err := AcceptLoss(cfg.FS, cfg.Dir)
		require.NoError(t, err)
		require.Equal(t, want, lost)
	}
	open(t, cfg.FS, cfg.Dir)
}

func TestATowerStartsOnARestoredStoreAndSaysSo(t *testing.T) {
	var logged bytes.Buffer
	backup := t.TempDir()
	cfg := Config{
		FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "store"), Chain: simchain.New(time.Now()).Source(), Tokens: issuer, Raise: func(any) {},
		Log: slog.New(slog.NewTextHandler(&logged, nil)),
	}
	run := func() {
		s, err := Open(cfg)
		require.NoError(t, err)
		s.read()
		require.NoError(t, s.Close())
	}
	run()
	require.NoError(t, os.CopyFS(backup, os.DirFS(cfg.Dir)))
	run()
	require.NoError(t, os.Rename(cfg.Dir, cfg.Dir+".old"))
	require.NoError(t, os.CopyFS(cfg.Dir, os.DirFS(backup)))
	run()
	run()
	require.Equal(t, 1, strings.Count(logged.String(), "restored from an older copy"))
	require.NotContains(t, logged.String(), "is a copy")

	whole := t.TempDir()
	require.NoError(t, os.CopyFS(whole, os.DirFS(filepath.Dir(cfg.Dir))))
	cfg.Dir = filepath.Join(whole, "store")
	run()
	run()
	require.Equal(t, 1, strings.Count(logged.String(), "is a copy"), "its receipts have gone back with it")
}

// outbox is a chain client with room for few transactions.
type outbox struct {
	chain.Source
	waiting chan func(error)
}

func (o outbox) Broadcast(_ *wire.MsgTx, done func(error)) {
	select {
	case o.waiting <- done:
	default:
		done(chain.ErrBacklog)
	}
}

func TestMoreTransactionsThanTheOutboxHoldsAreAllSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, enrolment := open(t, vfs.NewMem(), "tower")
		box := outbox{s.cfg.Chain, make(chan func(error), sentAtOnce)}
		s.cfg.Chain = box
		c := towertest.New(1)
		_, err := s.Call(t.Context(), c.Caller, c.Update(enrolment, 1))
		require.NoError(t, err)
		s.read(c.Commitment(0, slices.Repeat([]*wire.TxOut{c.Delayed(0, 50_000)}, sentAtOnce+5)...))
		for range towertest.Delay {
			s.read()
		}
		go s.publish(t.Context())
		sent := 0
		for synctest.Wait(); len(box.waiting) > 0; synctest.Wait() {
			(<-box.waiting)(nil)
			sent++
		}
		require.Equal(t, sentAtOnce+5, sent)
	})
}

// BenchmarkAFullBlock has a tower with a million channels read blocks of a million virtual bytes, and flush.
func BenchmarkAFullBlock(b *testing.B) {
	const channels, revoked = 1_000_000, 1000
	s, enrolment := open(b, vfs.Default, b.TempDir())
	for first := 0; first < channels; first += 10_000 {
		s.step(func() {
			for n := first; n < first+10_000; n++ {
				c := towertest.New(n)
				if _, err := s.tower.Update(c.Caller, c.Update(enrolment, revoked)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	require.NoError(b, s.disk.DB.Flush())
	b.Logf("%d bytes on disk for each channel", s.disk.DB.Metrics().Total().TablesSize/channels)
	random, output := rand.New(rand.NewPCG(1, 2)), wire.NewTxOut(50_000, bolt3.ScriptOutput(nil))
	// The smallest commitment has one output, and about 150 virtual bytes.
	const inBlock = 6600
	for _, kind := range []struct {
		name string
		tx   func(i int) *wire.MsgTx
	}{
		{"ordinary", func(i int) *wire.MsgTx {
			tx := towertest.New(channels+random.IntN(1<<40)).Commitment(0, output)
			if i >= 20 {
				tx.LockTime = 0
			}
			return tx
		}},
		{"all closes of others", func(int) *wire.MsgTx { return towertest.New(channels+random.IntN(1<<40)).Commitment(0, output) }},
		{"all breaches", func(int) *wire.MsgTx {
			c, number := towertest.New(random.IntN(channels)), random.Uint64N(revoked)
			return c.Commitment(number, c.Delayed(number, 50_000))
		}},
	} {
		b.Run(kind.name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				txs := make([]*wire.MsgTx, inBlock)
				for i := range txs {
					txs[i] = kind.tx(i)
				}
				b.StartTimer()
				s.read(txs...)
				s.step(func() { s.tower.Act(ln.MinFeeRate) })
			}
		})
	}
}

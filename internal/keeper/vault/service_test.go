package vault_test

import (
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/keeper/vault/embedded"
	"harborlane.example/spliced/internal/keeper/vault/postgres"
	"harborlane.example/spliced/internal/keeper/vault/postgres/postgrestest"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
)

func TestEveryStoreKeepsTheRules(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	for name, open := range map[string]func(*testing.T) vault.Store{
		"memory": func(*testing.T) vault.Store { return vaulttest.New(time.Now).Store },
		"embedded": func(t *testing.T) vault.Store {
			s, err := embedded.Open(vfs.Default, t.TempDir(), 0, log)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, s.Close()) })
			return s
		},
		"postgres": func(t *testing.T) vault.Store {
			s, err := postgres.Open(t.Context(), postgres.Config{URL: postgrestest.URL(postgrestest.Start(t)), Log: log})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, s.Close()) })
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := open(t)
			for rule, test := range map[string]func(*testing.T, *vault.Service){
				"enrolment":          onlyATokenEnrols,
				"one writer":         oneOfManyWritersExtendsAHead,
				"repeats":            aRepeatChangesNothing,
				"reads":              entriesAreReadInPagesAndTrimmed,
				"bytes":              aFullWalletCanOnlyShrink,
				"claims":             aClaimIsKeptOutNeitherByWritesNorByTheQuota,
				"rate":               writesArePaced,
				"rollbacks":          aRollbackLastsUntilTheNextEntry,
				"marks":              eachMachineHasAMark,
				"marks and quota":    marksCountTowardTheQuota,
				"malformed requests": malformedCallsChangeNothing,
			} {
				t.Run(rule, func(t *testing.T) { test(t, vaulttest.Serve(store)) })
			}
		})
	}
}

func refused(w *vaulttest.Wallet, code link.Code, request any) {
	w.T.Helper()
	_, err := w.Call(w.T.Context(), request)
	require.ErrorIs(w.T, err, code)
}

func read(w *vaulttest.Wallet, from uint64) []vault.Entry {
	page, err := link.Ask[vault.Entries](w.T.Context(), w, &vault.Read{From: from})
	require.NoError(w.T, err)
	return page.Entries
}

func onlyATokenEnrols(t *testing.T, s *vault.Service) {
	for _, request := range []any{&vault.GetHead{}, vaulttest.After(vault.Position{}, 1), &vault.Read{From: 1}, &vault.PutMark{}} {
		refused(vaulttest.Stranger(t, s), link.NotEnrolled, request)
	}
	refused(vaulttest.Stranger(t, s), link.BadToken, &vault.Enrol{})

	text, err := s.Tokens.Issue(token.Terms{Name: "three", Uses: 3})
	require.NoError(t, err)
	first := vaulttest.Stranger(t, s)
	first.Ask(&vault.Enrol{Token: text})
	written := first.Append(1)
	var enrolled atomic.Int32
	var all sync.WaitGroup
	for range 10 {
		all.Go(func() {
			if _, err := vaulttest.Stranger(t, s).Call(t.Context(), &vault.Enrol{Token: text}); err == nil {
				enrolled.Add(1)
			} else {
				assert.ErrorIs(t, err, link.BadToken)
			}
		})
	}
	all.Wait()
	require.EqualValues(t, 2, enrolled.Load())
	require.Equal(t, written.Position(), first.Ask(&vault.Enrol{}).Position, "a wallet that is known needs no token, and is not reset")
}

func oneOfManyWritersExtendsAHead(t *testing.T, s *vault.Service) {
	w := vaulttest.Enrolled(t, s)
	for round := range uint64(20) {
		head := w.Head().Position
		var winners atomic.Int32
		var all sync.WaitGroup
		for range 6 {
			all.Go(func() {
				write := vaulttest.After(head, 100)
				if answer, err := link.Ask[vault.Head](t.Context(), w, write); assert.NoError(t, err) && answer.Position == write.Position() {
					winners.Add(1)
					assert.Equal(t, []vault.Entry{write.Entry}, read(w, round+1))
				}
			})
		}
		all.Wait()
		require.EqualValues(t, 1, winners.Load())
	}
}

func aClaimIsKeptOutNeitherByWritesNorByTheQuota(t *testing.T, s *vault.Service) {
	now := time.Now()
	s.Now = func() time.Time { return now }
	w := vaulttest.Enrolled(t, s)
	next := func(open, claims bool) *vault.Write {
		write := vaulttest.After(w.Head().Position, 1)
		write.Open, write.Claims = open, claims
		return write
	}
	takes := func(write *vault.Write) { require.Equal(t, write.Position(), w.Ask(write).Position) }
	takes(next(true, false))
	w.Ask(&vault.AskToSeal{Hold: true})
	refused(w, link.Busy, next(true, false))
	takes(next(false, false))
	refused(w, link.Busy, next(false, false))
	takes(next(false, true))
	takes(next(true, false))

	w.Ask(&vault.AskToSeal{Hold: true})
	now = now.Add(vault.HoldFor)
	takes(next(true, false))

	s.Quota.Bytes = w.Head().Bytes
	refused(w, link.OverQuota, next(false, false))
	large := next(false, true)
	large.Body = make([]byte, 2*vault.MaxHeader)
	refused(w, link.OverQuota, large)
	for range 16 {
		takes(next(false, true))
	}
	refused(w, link.OverQuota, next(false, true))
}

func TestAMoveHidesNoOtherRollback(t *testing.T) {
	v := vaulttest.New(time.Now)
	store, w := v.Store.(*vault.Local), vaulttest.Enrolled(t, &v.Service)
	w.Append(1)
	require.NoError(t, store.DeclareMove())
	require.True(t, w.Head().RolledBack && w.Head().Moved)
	require.NoError(t, store.DeclareRollback(t.Context()))
	require.NoError(t, store.DeclareMove())
	require.True(t, w.Head().RolledBack && !w.Head().Moved)
}

func aRepeatChangesNothing(t *testing.T, s *vault.Service) {
	w := vaulttest.Enrolled(t, s)
	first := w.Append(10)
	head := w.Head()
	require.Equal(t, head, w.Ask(first))
	second := w.Append(10)
	require.Equal(t, second.Position(), w.Ask(first).Position, "a late repeat does not take the head back")
	require.Equal(t, []vault.Entry{first.Entry, second.Entry}, read(w, 1))
}

func entriesAreReadInPagesAndTrimmed(t *testing.T, s *vault.Service) {
	w, other := vaulttest.Enrolled(t, s), vaulttest.Enrolled(t, s)
	kept := other.Append(5)
	var all []vault.Entry
	for _, size := range []int{10, 400_000, 400_000, 400_000, vault.MaxBody, 7} {
		all = append(all, w.Append(size).Entry)
	}
	for from, want := range map[uint64][]vault.Entry{1: all[:3], 4: all[3:4], 5: all[4:5], 6: all[5:]} {
		require.Equal(t, want, read(w, from))
	}
	for count, want := range map[uint32][]vault.Entry{1: all[:1], 2: all[:2], math.MaxUint32: all[:3]} {
		page, err := link.Ask[vault.Entries](t.Context(), w, &vault.Read{From: 1, Count: count})
		require.NoError(t, err)
		require.Equal(t, want, page.Entries)
	}
	trim := vaulttest.After(w.Head().Position, 1)
	trim.KeepFrom = 6
	head := w.Ask(trim)
	require.EqualValues(t, 6, head.First)
	require.Equal(t, all[5].Size()+trim.Size(), head.Bytes)
	for _, from := range []uint64{0, 1, 5, 8, math.MaxUint64} {
		require.Empty(t, read(w, from), from)
	}
	late := vaulttest.After(trim.After, 1)
	late.KeepFrom = 7
	w.Ask(late)
	require.Equal(t, []vault.Entry{all[5], trim.Entry}, read(w, 6), "a write that has lost deletes nothing")
	require.Equal(t, []vault.Entry{kept.Entry}, read(other, 1))
}

func aFullWalletCanOnlyShrink(t *testing.T, s *vault.Service) {
	s.Quota.Bytes = 3000
	w := vaulttest.Enrolled(t, s)
	w.Append(1000)
	head := w.Append(1000).Position()
	write := vaulttest.After(head, 1000)
	refused(w, link.OverQuota, write)
	require.Equal(t, head, w.Head().Position)
	s.Quota.Bytes, write.KeepFrom = 100, 3
	require.Equal(t, write.Position(), w.Ask(write).Position)
}

func writesArePaced(t *testing.T, s *vault.Service) {
	now := time.Unix(1_800_000_000, 0)
	s.Now, s.Quota.WriteEvery, s.Quota.Burst = func() time.Time { return now }, time.Second, 4*time.Second
	w := vaulttest.Enrolled(t, s)
	for range 5 {
		w.Append(1)
	}
	refused(w, link.Busy, vaulttest.After(w.Head().Position, 1))
	vaulttest.Enrolled(t, s).Append(1)
	now = now.Add(time.Second)
	w.Append(1)
	now = now.Add(-time.Hour)
	w.Append(1)
}

func aRollbackLastsUntilTheNextEntry(t *testing.T, s *vault.Service) {
	w, empty := vaulttest.Enrolled(t, s), vaulttest.Enrolled(t, s)
	last := w.Append(1)
	require.False(t, w.Head().RolledBack)
	require.NoError(t, s.Store.DeclareRollback(t.Context()))
	require.True(t, w.Head().RolledBack)
	require.True(t, w.Ask(last).RolledBack, "a repeat that was delayed proves nothing")
	require.False(t, empty.Head().RolledBack)
	w.Append(1)
	require.False(t, w.Head().RolledBack)
}

func eachMachineHasAMark(t *testing.T, s *vault.Service) {
	hub, other := vaulttest.Enrolled(t, s), vaulttest.Enrolled(t, s)
	mark := func(w *vaulttest.Wallet, machine uint32) string {
		m, err := link.Ask[vault.Mark](t.Context(), w, &vault.GetMark{Machine: machine})
		require.NoError(t, err)
		return string(m.Data)
	}
	for _, put := range []vault.PutMark{{Machine: 0, Data: []byte("old")}, {Machine: 1, Data: []byte("one")}, {Machine: 0, Data: []byte("new")}} {
		_, err := hub.Call(t.Context(), &put)
		require.NoError(t, err)
	}
	require.Equal(t, []string{"new", "one", "", ""}, []string{mark(hub, 0), mark(hub, 1), mark(hub, math.MaxUint32), mark(other, 0)})
}

func marksCountTowardTheQuota(t *testing.T, s *vault.Service) {
	s.Quota.Bytes = 3*vault.MaxMark + 1500
	w := vaulttest.Enrolled(t, s)
	for range 2 {
		_, err := w.Call(t.Context(), &vault.PutMark{Machine: 2})
		require.NoError(t, err)
	}
	refused(w, link.OverQuota, &vault.PutMark{Machine: 3})
	refused(w, link.OverQuota, vaulttest.After(w.Append(1000).Position(), 1000))
}

func malformedCallsChangeNothing(t *testing.T, s *vault.Service) {
	w := vaulttest.Enrolled(t, s)
	head := w.Append(1).Position()
	before := w.Head()
	for _, request := range []any{
		vaulttest.After(head, vault.MaxBody+1),
		&vault.Write{Entry: vault.Entry{After: head, Header: make([]byte, vault.MaxHeader+1)}},
		&vault.Write{Entry: vault.Entry{After: head}, KeepFrom: 3},
		&vault.PutMark{Machine: vault.MaxMachines},
		&vault.PutMark{Data: make([]byte, vault.MaxMark+1)},
		&vault.Head{},
	} {
		refused(w, link.Invalid, request)
	}
	require.Equal(t, before, w.Head())
}

// unflushed shows each change at once, and flushes none.
type unflushed struct{ vault.KeyValues }

func (u unflushed) Apply(rows map[string][]byte) error {
	return errors.Join(u.KeyValues.Apply(rows), errors.New("not durable"))
}

func TestAWriteThatIsVisibleIsNotAcknowledgedUntilItIsDurable(t *testing.T) {
	v := vaulttest.New(time.Now)
	w := vaulttest.Enrolled(t, &v.Service)
	v.Store = vault.NewLocal(unflushed{v})
	write := vaulttest.After(vault.Position{}, 1)
	for range 2 {
		_, err := w.Call(t.Context(), write)
		require.ErrorContains(t, err, "not durable")
		require.Equal(t, write.Position(), w.Head().Position)
	}
}

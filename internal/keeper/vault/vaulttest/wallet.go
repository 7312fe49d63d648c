package vaulttest

import (
	"context"
	"crypto/rand"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/vault"
)

// Serve returns a Service with the default quota on a store.
func Serve(s vault.Store) *vault.Service {
	return &vault.Service{Store: s, Tokens: token.Issuer{Secret: curve.Scalar{31: 1}}, Quota: vault.DefaultQuota, Now: time.Now}
}

// Wallet calls a Service directly.
type Wallet struct {
	T       testing.TB
	Service *vault.Service
	Key     curve.Point
}

// Stranger returns a wallet that has not enrolled.
func Stranger(t testing.TB, s *vault.Service) *Wallet {
	return &Wallet{t, s, curve.Public(curve.NewSecret(rand.Reader))}
}

// Enrolled returns one that has.
func Enrolled(t testing.TB, s *vault.Service) *Wallet {
	text, err := s.Tokens.Issue(token.Terms{Name: "test", Uses: math.MaxUint32})
	require.NoError(t, err)
	w := Stranger(t, s)
	w.Ask(&vault.Enrol{Token: text})
	return w
}

// Call implements link.Caller.
func (w *Wallet) Call(ctx context.Context, request any) (any, error) {
	return w.Service.Call(ctx, w.Key, request)
}

// Ask makes a call that must be answered with the head.
func (w *Wallet) Ask(request any) *vault.Head {
	w.T.Helper()
	head, err := link.Ask[vault.Head](w.T.Context(), w, request)
	require.NoError(w.T, err)
	return head
}

// Head asks for it.
func (w *Wallet) Head() *vault.Head { return w.Ask(&vault.GetHead{}) }

// Append writes a sealed entry with a body of that size after the head.
func (w *Wallet) Append(size int) *vault.Write {
	w.T.Helper()
	write := After(w.Head().Position, size)
	require.Equal(w.T, write.Position(), w.Ask(write).Position)
	return write
}

// After returns a write that differs from every other.
func After(head vault.Position, size int) *vault.Write {
	body := make([]byte, size)
	rand.Read(body)
	return &vault.Write{Entry: vault.Entry{After: head, Header: []byte(rand.Text()), Body: body}}
}

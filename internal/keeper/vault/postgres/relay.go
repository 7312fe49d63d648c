package postgres

import (
	"context"
	"encoding/hex"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
)

// AskToSeal tells every front that a new device is waiting for a wallet, which may be connected to any of them.
func (s *Store) AskToSeal(ctx context.Context, wallet curve.Point) error {
	_, err := s.pool.Exec(ctx, `select pg_notify('vault_ask_to_seal', $1)`, wallet.String())
	return err
}

// HearAsks passes on each AskToSeal of any front until ctx ends. One that comes while it has no connection is lost.
func (s *Store) HearAsks(ctx context.Context, asked func(wallet curve.Point)) {
	for ctx.Err() == nil {
		_ = s.listen(ctx, asked) // Check logs the database's faults.
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

func (s *Store) listen(ctx context.Context, asked func(curve.Point)) error {
	ctx, release := s.primary.within(ctx)
	defer release()
	conn, err := s.primary.connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, `listen vault_ask_to_seal`); err != nil {
		return err
	}
	for {
		n, err := conn.WaitForNotification(ctx)
		if err != nil {
			return err
		}
		if wallet, err := hex.DecodeString(n.Payload); err == nil && len(wallet) == len(curve.Point{}) {
			asked(curve.Point(wallet))
		}
	}
}

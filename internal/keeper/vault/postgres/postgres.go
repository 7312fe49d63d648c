// Package postgres keeps a vault in PostgreSQL, where any number of fronts can share it.
//
// A change is acknowledged only once the server has flushed it, and its synchronous standby has too.
package postgres

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"harborlane.example/spliced/internal/crypto/curve"
)

//go:embed schema.sql
var schema string

const (
	schemaVersion = 1
	// defaultConnections is enough for thousands of commits a second that each wait a few milliseconds for a standby.
	defaultConnections = 32
	connectWithin      = 3 * time.Second
)

// Config says which database to use, and what to demand of it.
type Config struct {
	// URL is a libpq connection string. It may list several hosts, of which the one that takes writes is used.
	URL string
	// Owner is the vault's public key.
	Owner curve.Point
	// NeedsStandby acknowledges a change only once a synchronous standby is seen to have it.
	NeedsStandby bool
	// Witnessed is what Store.Witnessed returned before this front last stopped.
	Witnessed Witness
	// IntroduceWithin bounds the wait of Open for the other fronts. Zero means 5 s.
	IntroduceWithin time.Duration
	Log             *slog.Logger
}

// Store is a vault.Store.
type Store struct {
	cfg     Config
	primary *primary
	pool    *pgxpool.Pool
	witness *witness
}

// Open makes the tables if need be. It declares a rollback if the database may have been restored.
func Open(ctx context.Context, cfg Config) (*Store, error) {
	pooled, err := pgxpool.ParseConfig(cfg.URL)
	if err != nil {
		return nil, err
	}
	s := &Store{cfg: cfg, witness: newWitness(cfg.Witnessed)}
	c := pooled.ConnConfig
	c.RuntimeParams["synchronous_commit"], c.RuntimeParams["client_min_messages"] = "on", "warning"
	c.ValidateConnect, c.ConnectTimeout, c.OnNotice = pgconn.ValidateConnectTargetSessionAttrsReadWrite, connectWithin, noteWarning
	s.primary = newPrimary(c.Copy())
	if err := s.prepare(ctx); err != nil {
		return nil, fmt.Errorf("PostgreSQL: %w", err)
	}
	pooled.MaxConns, pooled.AfterConnect = defaultConnections, s.judge
	pooled.BeforeConnect = func(ctx context.Context, c *pgx.ConnConfig) error {
		server, err := s.primary.find(ctx)
		if err == nil {
			*c = *server
		}
		return err
	}
	s.pool, err = pgxpool.NewWithConfig(ctx, pooled)
	return s, err
}

func (s *Store) prepare(ctx context.Context) error {
	conn, err := s.primary.connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var version int
	var owner []byte
	err = s.durably(ctx, conn, func() error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, schema); err != nil {
				return err
			}
			if _, err := tx.Exec(ctx, `insert into vault_store (version, owner) values ($1, $2) on conflict do nothing`, schemaVersion, s.cfg.Owner[:]); err != nil {
				return err
			}
			return tx.QueryRow(ctx, `select version, owner from vault_store`).Scan(&version, &owner)
		})
	})
	switch {
	case err != nil:
		return err
	case version > schemaVersion:
		return fmt.Errorf("the tables have version %d, and this program reads up to version %d", version, schemaVersion)
	case !bytes.Equal(owner, s.cfg.Owner[:]):
		return fmt.Errorf("the database belongs to the vault with the key %x; copy that vault's keeper.json, or use another database", owner)
	}
	if err := s.judge(ctx, conn); err != nil {
		return err
	}
	return s.introduce(ctx, conn)
}

// Close ends the connections.
func (s *Store) Close() error {
	s.leave()
	s.pool.Close()
	return nil
}

const warningKey = "warning"

// noteWarning records one on its connection. If the wait for the standby is cancelled, a commit succeeds with only a warning.
func noteWarning(conn *pgconn.PgConn, n *pgconn.Notice) { conn.CustomData()[warningKey] = n.Message }

// change runs a transaction on a connection of the pool, and returns nil only if it is durable.
func (s *Store) change(ctx context.Context, transaction func(*pgx.Conn) error) error {
	return s.pool.AcquireFunc(ctx, func(c *pgxpool.Conn) error {
		return s.durably(ctx, c.Conn(), func() error { return transaction(c.Conn()) })
	})
}

// exec is durably for one statement.
func (s *Store) exec(ctx context.Context, conn *pgx.Conn, statement string, args ...any) error {
	return s.durably(ctx, conn, func() error {
		_, err := conn.Exec(ctx, statement, args...)
		return err
	})
}

// durably returns nil only if the transaction is as durable as the Config demands.
func (s *Store) durably(ctx context.Context, conn *pgx.Conn, transaction func() error) error {
	notes := conn.PgConn().CustomData()
	delete(notes, warningKey)
	if err := transaction(); err != nil {
		return err
	}
	if warning, warned := notes[warningKey]; warned {
		return fmt.Errorf("a commit may not be durable: %s", warning)
	}
	if !s.cfg.NeedsStandby {
		return nil
	}
	return awaitStandby(ctx, conn)
}

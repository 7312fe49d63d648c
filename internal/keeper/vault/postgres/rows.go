package postgres

import (
	"context"
	"errors"
	"math"

	"github.com/fxamacker/cbor/v2"
	"github.com/jackc/pgx/v5"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/vault"
)

// Enrol implements vault.Store.
func (s *Store) Enrol(ctx context.Context, id curve.Point, t token.Terms, a vault.Account) error {
	account, err := cbor.Marshal(a)
	if err != nil {
		return err
	}
	return s.change(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			added, err := tx.Exec(ctx, `insert into vault_accounts values ($1, 0, $2, $3) on conflict do nothing`, id[:], a.Head.Hash[:], account)
			if err != nil || added.RowsAffected() == 0 {
				return err
			}
			counted, err := tx.Exec(ctx, `
				insert into vault_tokens as t values ($1, 1)
				on conflict (name) do update set used = t.used + 1 where t.used < $2`, t.Name, int64(t.Uses))
			if err == nil && counted.RowsAffected() == 0 {
				return token.ErrUsedUp
			}
			return err
		})
	})
}

// Account implements vault.Store.
func (s *Store) Account(ctx context.Context, id curve.Point) (a vault.Account, rollback vault.Rollback, err error) {
	var account []byte
	var judged bool
	const query = `select (select account from vault_accounts where id = $1), rollback, ` + asJudged + ` from vault_store`
	switch err := s.pool.QueryRow(ctx, query, id[:], s.witness.Run, s.witness.verdicts()).Scan(&account, &rollback, &judged); {
	case err != nil:
		return a, 0, err
	case !judged:
		return a, 0, errUnjudged
	case account == nil:
		return a, 0, vault.ErrNoAccount
	}
	err = cbor.Unmarshal(account, &a)
	return a, rollback, err
}

// Commit implements vault.Store, in one statement.
func (s *Store) Commit(ctx context.Context, id curve.Point, c vault.Change) error {
	account, err := cbor.Marshal(c.Account)
	if err != nil {
		return err
	}
	head, entry, size, deleteFrom := c.Account.Head, []byte(nil), int64(0), c.Account.Head.First
	if c.Entry != nil {
		if entry, err = cbor.Marshal(c.Entry); err != nil {
			return err
		}
		size, deleteFrom = c.Entry.Size(), c.DeleteFrom
	}
	counter, count := s.witness.take(), int64(0)
	err = s.change(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `
			with updated as (
				update vault_accounts set number = $4, hash = $5, account = $6 where id = $1 and number = $2 and hash = $3 returning id
			), added as (
				insert into vault_entries select id, $4, $7, $8 from updated where $8::bytea is not null
			), deleted as (
				delete from vault_entries where id = $1 and number >= $9 and number < $10 and exists (select from updated)
			)
			insert into vault_counters as c select $11, $12, 1 from updated
			on conflict (run, counter) do update set count = c.count + 1 returning count`,
			id[:], c.Was.Number, c.Was.Hash[:], head.Number, head.Hash[:], account, size, entry, deleteFrom, head.First, s.witness.Run, counter).Scan(&count)
	})
	if err != nil {
		count = 0
	}
	s.witness.release(counter, count)
	if errors.Is(err, pgx.ErrNoRows) {
		return vault.ErrMoved
	}
	return err
}

// Entries implements vault.Store.
func (s *Store) Entries(ctx context.Context, id curve.Point, from uint64, count uint32, bytes int64) ([]vault.Entry, error) {
	first, most := int64(min(from, math.MaxInt64/2)), min(int64(count)-1, bytes/new(vault.Entry).Size())
	rows, _ := s.pool.Query(ctx, `
		select entry from (
			select entry, number, sum(size) over earlier as total, min(number) over earlier as first
			from vault_entries where id = $1 and number between $2 and $3 window earlier as (order by number)
		) e where first = $2 and (total <= $4 or number = $2) order by number`, id[:], first, first+most, bytes)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (e vault.Entry, err error) {
		var entry []byte
		if err := row.Scan(&entry); err != nil {
			return e, err
		}
		err = cbor.Unmarshal(entry, &e)
		return e, err
	})
}

// Size implements vault.Store.
func (s *Store) Size(ctx context.Context, id curve.Point, from, before uint64) (size int64, err error) {
	const query = `select coalesce(sum(size), 0) from vault_entries where id = $1 and number >= $2 and number < $3`
	err = s.pool.QueryRow(ctx, query, id[:], from, before).Scan(&size)
	return size, err
}

// Mark implements vault.Store.
func (s *Store) Mark(ctx context.Context, id curve.Point, machine uint32) (mark []byte, err error) {
	const query = `select (select mark from vault_marks where id = $1 and machine = $2::bigint)`
	err = s.pool.QueryRow(ctx, query, id[:], machine).Scan(&mark)
	return mark, err
}

// PutMark implements vault.Store.
func (s *Store) PutMark(ctx context.Context, id curve.Point, machine uint32, mark []byte) error {
	return s.change(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `insert into vault_marks values ($1, $2, $3) on conflict (id, machine) do update set mark = $3`, id[:], machine, mark)
		return err
	})
}

// DeclareRollback implements vault.Store.
func (s *Store) DeclareRollback(ctx context.Context) error {
	return s.change(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `update vault_store set rollback = $1`, vault.NewRollback())
		return err
	})
}

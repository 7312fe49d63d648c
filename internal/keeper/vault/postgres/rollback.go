package postgres

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"harborlane.example/spliced/internal/keeper/vault"
)

// A restored database, or a standby that was promoted while behind, has old heads that look sealed. No database can show
// that it is old, so the fronts are its witnesses. Each write raises a counter that only its front raises, and the front looks
// for its counts on each new connection. After a change of the server's history, such as a promotion, nothing is served until every
// front that was running has done so. If one does not, or none was running, a rollback is declared without proof.

// vouchWithin is how long the other fronts have to do that.
const vouchWithin = 20 * time.Second

// Witness is what one run of a front has acknowledged.
type Witness struct {
	Run string
	// Counts has the value of each of its counters. It has as many as it had writes in flight, so that none waits for another's row.
	Counts map[int32]int64
}

type witness struct {
	mu sync.Mutex
	Witness
	// free has the counters that no write is using, of so many in all.
	free     []int32
	counters int32
	// lost says that a counter was found to have gone back.
	lost bool

	// judging lets one connection be judged at a time, so that a loss is declared once. It guards the rest.
	judging turn
	// previous is the front's last run, until this one has first been judged.
	previous *Witness
	// awaited is the history for which the front has waited for the others since awaitedAt, perhaps on several connections.
	awaited   string
	awaitedAt time.Time
}

func newWitness(previous Witness) *witness {
	return &witness{Witness: Witness{rand.Text(), map[int32]int64{}}, judging: newTurn(), previous: &previous}
}

func (w *witness) take() (counter int32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.free) - 1; last >= 0 {
		counter, w.free = w.free[last], w.free[:last]
		return counter
	}
	w.counters++
	return w.counters
}

// release takes the counter's value after a durable write, or zero.
func (w *witness) release(counter int32, count int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.free = append(w.free, counter)
	if count != 0 {
		w.lost, w.Counts[counter] = w.lost || count <= w.Counts[counter], count
	}
}

func (w *witness) read() (_ Witness, lost bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return Witness{w.Run, maps.Clone(w.Counts)}, w.lost
}

// forget drops the counts that a declared rollback accounts for.
func (w *witness) forget(declared Witness) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lost = false
	maps.DeleteFunc(w.Counts, func(counter int32, count int64) bool { return declared.Counts[counter] == count })
}

// judged takes the value of counter 0, which each verdict raises. So a front has a witness that is later than all that it has forgotten.
func (w *witness) judged(count int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.Counts[0], w.previous = count, nil
}

// verdicts returns that value.
func (w *witness) verdicts() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Counts[0]
}

// Witnessed returns what the front should keep on its own disk for its next start.
func (s *Store) Witnessed() Witness {
	w, _ := s.witness.read()
	return w
}

// Check must be called each second. It says that the front is running, and finds a dump that is restored under its connections.
func (s *Store) Check(ctx context.Context) error {
	err := s.pool.AcquireFunc(ctx, func(c *pgxpool.Conn) error { return s.judge(ctx, c.Conn()) })
	if err != nil {
		// The server may be gone without a word, and the other fronts wait for this one's verdict.
		s.primary.depose()
		s.pool.Reset()
	}
	return err
}

// presentHistory changes at a promotion, at a recovery to a point in time, and when a dump is restored.
const presentHistory = `concat_ws('/', (pg_control_system()).system_identifier, ` + presentTimeline + `, 'vault_accounts'::regclass::oid)`

// asJudged is false from the moment that a dump is restored, which ends no connection, until the next verdict. It takes the run as $2,
// and its verdicts as $3. Every call begins by reading its account under it.
const asJudged = `(split_part(history, '/', 3) = 'vault_accounts'::regclass::oid::text
	and exists (select from vault_counters where run = $2 and counter = 0 and count >= $3))`

var errUnjudged = errors.New("the database has been restored, and has yet to be checked")

// judge declares a rollback if one is due, and otherwise vouches for the database.
func (s *Store) judge(ctx context.Context, conn *pgx.Conn) error {
	w := s.witness
	ctx, release := s.primary.within(ctx) // The pool's own context has no end.
	defer release()
	if err := w.judging.take(ctx); err != nil {
		return err
	}
	defer w.judging.leave()
	judged, lost := w.read()
	starting := w.previous != nil
	if starting {
		judged = *w.previous
	}
	counters := slices.Collect(maps.Keys(judged.Counts))
	counts := make([]int64, len(counters))
	for i, counter := range counters {
		counts[i] = judged.Counts[counter]
	}
	var stored, present string
	err := conn.QueryRow(ctx, `
		select history, `+presentHistory+`, $4 or exists (
			select from unnest($2::integer[], $3::bigint[]) w (counter, count)
			where w.count > coalesce((select count from vault_counters c where run = $1 and c.counter = w.counter), 0)
		) from vault_store`, judged.Run, counters, counts, lost).Scan(&stored, &present, &lost)
	if err != nil {
		return err
	}
	changed := stored != "" && stored != present
	rolledBack := lost || changed && starting
	if changed && !rolledBack {
		if rolledBack, err = s.awaitOthers(ctx, conn, present); err != nil {
			return err
		}
	}
	// A front that has been silent for a minute needs no say: if this commit outlasts a failover, its earlier ones do too.
	var count int64
	err = s.durably(ctx, conn, func() error {
		return conn.QueryRow(ctx, `
			with concluded as (
				update vault_store set history = $2, rollback = case when $3 then $5 else rollback end where $3 or history <> $2
			), gone as (
				delete from vault_fronts where run <> $1 and (run = $4 or history <> $2 or seen < now() - interval '1 minute')
			), vouched as (`+vouch+`)
			insert into vault_counters as c values ($1, 0, 1) on conflict (run, counter) do update set count = c.count + 1 returning count`,
			w.Run, present, rolledBack, judged.Run, vault.NewRollback()).Scan(&count)
	})
	if err != nil {
		return err
	}
	if rolledBack {
		s.cfg.Log.Warn("the database may have lost writes, so a rollback is declared", "proved", lost)
		w.forget(judged)
	}
	w.judged(count)
	w.awaited = ""
	return nil
}

const vouch = `insert into vault_fronts values ($1, $2, now()) on conflict (run) do update set history = $2, seen = now()`

// awaitOthers vouches for a new history, and reports whether some other front has failed to.
func (s *Store) awaitOthers(ctx context.Context, conn *pgx.Conn, present string) (silent bool, _ error) {
	if err := s.exec(ctx, conn, vouch, s.witness.Run, present); err != nil {
		return false, err
	}
	w := s.witness
	if w.awaited != present {
		w.awaited, w.awaitedAt = present, time.Now()
	}
	for ; ; time.Sleep(50 * time.Millisecond) {
		err := conn.QueryRow(ctx, `select exists (select from vault_fronts where history <> $1)`, present).Scan(&silent)
		if err != nil || !silent || time.Since(w.awaitedAt) > vouchWithin {
			return silent, err
		}
	}
}

// leave says that the front needs no say in a later failover.
func (s *Store) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), connectWithin)
	defer cancel()
	_, _ = s.pool.Exec(ctx, `delete from vault_fronts where run = $1`, s.witness.Run) // Otherwise its row goes in a minute.
}

// introduce follows a front's first verdict, and waits until each running front has a witness that is later than this one's row.
// A standby that lacks the row then lacks that witness too, so its promotion is found out though this front is down.
// Of three further verdicts, the first may precede the row, and the third shows that its front has heard of the second.
func (s *Store) introduce(ctx context.Context, conn *pgx.Conn) error {
	const others = `vault_fronts f join vault_counters c using (run) where run <> $1 and counter = 0`
	var runs []string
	var counts []int64
	err := conn.QueryRow(ctx, `select array_agg(run), array_agg(count) from `+others, s.witness.Run).Scan(&runs, &counts)
	for began, behind := time.Now(), len(runs) > 0; err == nil && behind && time.Since(began) < cmp.Or(s.cfg.IntroduceWithin, 5*time.Second); {
		time.Sleep(100 * time.Millisecond)
		if err = s.judge(ctx, conn); err == nil { // Another that is starting waits for these.
			err = conn.QueryRow(ctx, `select exists (select from `+others+` and count < ($3::bigint[])[array_position($2::text[], run)] + 3)`,
				s.witness.Run, runs, counts).Scan(&behind)
		}
	}
	return err
}

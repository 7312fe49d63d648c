package migrate

import (
	"fmt"
	"log/slog"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// Before returns a Start that migrates the group's rows and then calls start, with an Env that refuses
// undeclared keys. A row that cannot be migrated stops the process, since to skip it could lose money.
func Before(log *slog.Logger, start group.Start) group.Start { return before(log, batchBytes, start) }

func before(log *slog.Logger, budget int, start group.Start) group.Start {
	return func(env group.Env) group.App {
		if isEmpty(env) {
			first := version{Steps: len(stepsTo(format.Active())), Assumed: true} // The format may rise while the App writes.
			// The App may ask whether the store is empty too, so it goes first.
			app := start(keyspace.Guard(env))
			env.Put(versionKey, codec.Marshal(&first))
			return app
		}
		m := &migration{env: env, log: log, budget: budget, start: start}
		if m.advance() {
			return m.app
		}
		log.Info("migrating a group's stored data; it will serve when that is done", "group", env.Self())
		return m
	}
}

// HasVersion reports whether a group's rows say which format they have, as those of every group that has run do.
func HasVersion(rows group.Reader) bool { return rows.Get(versionKey) != nil }

func isEmpty(s group.Store) bool {
	empty := s.Get(versionKey) == nil
	if empty {
		s.Scan(nil, nil, func(_, _ []byte) bool {
			empty = false
			return false
		})
	}
	return empty
}

// migration stands in for an App whose rows take more than one record to rewrite, and then passes all to it.
type migration struct {
	env    group.Env
	log    *slog.Logger
	budget int
	start  group.Start
	held   []any
	app    group.App
}

// advance writes one batch, and starts the App after the last.
func (m *migration) advance() (done bool) {
	done, err := advance(m.env, format.Oldest, m.budget)
	if err != nil {
		panic(fmt.Errorf("migrating group %d: %w", m.env.Self(), err))
	}
	if done {
		m.app = m.start(keyspace.Guard(m.env))
	}
	return done
}

func (m *migration) Step(events []any) time.Time {
	if m.app != nil {
		return m.app.Step(events)
	}
	for _, event := range events {
		// Other groups repeat their messages, so holding those would only pile up copies.
		if _, repeated := event.(*group.Message); !repeated {
			m.held = append(m.held, event)
		}
	}
	if !m.advance() {
		return m.env.Now()
	}
	m.log.Info("migrated a group's stored data", "group", m.env.Self())
	events, m.held = m.held, nil
	return m.app.Step(events)
}

func (m *migration) Priority() group.Priority {
	if app, ok := m.app.(group.Prioritized); ok {
		return app.Priority()
	}
	if m.app == nil {
		return group.Hurried
	}
	return group.Normal
}

func (m *migration) Stop() {
	if m.app != nil {
		m.app.Stop()
	}
	for _, event := range m.held {
		if d, ok := event.(group.Droppable); ok {
			d.Dropped()
		}
	}
}

package quarantine

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/peer"
)

// Guard has an App's panics blamed, and its input screened after one. It lets each panic pass on.
func (r *Registry) Guard(start group.Start) group.Start {
	return func(env group.Env) group.App {
		return &guard{App: start(env), registry: r, env: env, screening: true}
	}
}

type guard struct {
	group.App
	registry *Registry
	env      group.Env
	// screening ends with the inquiry. Only a panic could open another, and that ends this App.
	screening bool
	// held has the suspects' events that wait for a later Step, in order.
	held []any
}

func (g *guard) Step(events []any) time.Time {
	if g.screening {
		events = g.screen(events)
	}
	finished := false
	defer func() {
		if !finished {
			g.blame(events)
		}
	}()
	wake := g.App.Step(events)
	finished = true
	if len(g.held) > 0 {
		return g.env.Now()
	}
	return wake
}

// screen returns the events for this Step: none of the culprits', and those of only a few suspects.
func (g *guard) screen(events []any) (admitted []any) {
	now := g.env.Now()
	g.registry.with(g.env.Self(), now, func(q *inquiry) {
		events, g.held = slices.Concat(g.held, events), nil
		g.screening = q.open()
		if !g.screening {
			admitted = events
			return
		}
		room, chosen := max(1, len(q.suspects)/narrowing), map[Source]bool{}
		for _, event := range events {
			switch s, known := sourceOf(event); {
			case !known || !q.watches(s):
				admitted = append(admitted, event)
			case q.refuses(s, now):
				refuse(event)
			case chosen[s] || len(chosen) < room:
				chosen[s], admitted = true, append(admitted, event)
			default:
				g.held = append(g.held, event)
			}
		}
	})
	return admitted
}

// refuse loses nothing: a peer resends after it reconnects, and a group repeats its letters until they are acknowledged.
func refuse(event any) {
	if call, ok := event.(*group.Call); ok {
		call.Reply(op.Errorf(op.NoAnswer, "this request has met a bug in the node, and is set aside for now; see the node's log"))
	} else {
		drop(event)
	}
}

func drop(event any) {
	if d, ok := event.(group.Droppable); ok {
		d.Dropped()
	}
}

func (g *guard) blame(events []any) {
	var sources []Source
	for _, event := range events {
		if up, ok := event.(*peer.Up); ok {
			up.Dropped() // The App may not have come to it, and Stop closes only the links that it knows.
		}
		if s, known := sourceOf(event); known {
			sources = append(sources, s)
		}
	}
	now, index := g.env.Now(), g.env.Self()
	g.registry.with(index, now, func(q *inquiry) {
		sources, q.implicated = append(sources, q.implicated...), nil
		if s, found := q.blame(sources, now); found {
			g.registry.log.Error("quarantining the input that causes a panic", "group", index, string(s.Kind), s.Name, "for", q.culprits[s].term)
		}
	})
}

func (g *guard) Priority() group.Priority {
	if app, ok := g.App.(group.Prioritized); ok {
		return app.Priority()
	}
	return group.Normal
}

func (g *guard) Stop() {
	g.App.Stop()
	for _, event := range g.held {
		drop(event)
	}
}

package sim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
)

// In the corner "towers" the phones share a watchtower, which fails now and then in the storm. Afterwards each phone
// ends its run and is off for good, and the hub tries to rob it, as towerthefts.go says.

// towerDelay is the hub's to_self_delay there.
const towerDelay = 288

// watchtower runs the real rules on rows in memory.
type watchtower struct {
	*world
	rows, backup grouptest.Store
	rules        *tower.Tower
	token        string
	// callers has a way to hang up on each that has had an answer.
	callers []func()
	// downUntil ends an outage.
	downUntil time.Duration
	// deaf is sabotage: the tower acknowledges Updates, and takes none after a channel's first.
	deaf  bool
	first map[curve.Point]*tower.Update
	// theft is the index in towerThefts of how the hub cheats.
	theft int
}

var towerTokens = token.Issuer{Secret: curve.Scalar{31: 1}}

func (w *world) startTower() {
	t := &watchtower{world: w, rows: grouptest.Store{}, first: map[curve.Point]*tower.Update{}, theft: w.rand.IntN(len(towerThefts))}
	var err error
	t.token, err = towerTokens.Issue(token.Terms{Name: "sim", Uses: 1000})
	w.must(err)
	t.restart()
	w.tower = t
}

func (t *watchtower) restart() {
	now := func() time.Time { return epoch.Add(t.now) }
	t.rules = tower.Open(tower.Config{Rows: t.rows, Tokens: towerTokens, Now: now, Raise: t.checkEvent}, t.chain.Tip())
}

// strike has the tower crash, and stay down for a while. It may come back as it was at its first crash.
func (t *watchtower) strike() {
	t.count("tower outages")
	t.downUntil = t.now + t.upTo(4*time.Second)
	if t.oneIn(4) && t.backup != nil {
		t.count("tower restores")
		t.rows = maps.Clone(t.backup)
	} else if t.backup == nil {
		t.backup = maps.Clone(t.rows)
	}
	for _, hangUp := range t.callers {
		hangUp()
	}
	t.callers = nil
	t.restart()
}

func (t *watchtower) checkEvent(event any) {
	if b, ok := event.(*tower.Breach); ok && !slices.ContainsFunc(t.channels, func(c *channel) bool {
		return slices.ContainsFunc(c.ends[:], func(e *end) bool {
			return e.revokedTx != nil && e.revokedTx.TxHash() == b.Commitment || !e.node.sound()
		})
	}) {
		t.fail("the tower calls %s a breach", short(b.Commitment))
	}
}

// follow comes after each block.
func (t *watchtower) follow() {
	if t == nil || t.now < t.downUntil {
		return
	}
	source := t.chain.Source()
	for t.rules.At() != source.Tip() {
		source.Next(t.rules.At(), t.rules.Connect)
	}
	for _, tx := range t.rules.Act(source.FeeRate()) {
		if err := t.chain.Submit(tx); err == nil {
			t.describe("tower", "broadcasts", tx)
		}
	}
}

// towerLink is one run's way to the tower.
type towerLink struct{ *life }

func (l *life) towerConfig() *shard.Tower {
	if l.tower == nil || l.node == l.hub {
		return nil
	}
	return &shard.Tower{Caller: towerLink{l}, TowerName: shard.TowerName{Token: l.tower.token}}
}

// Update implements tower.Caller. In the storm it may fail before or after it has taken effect.
func (l towerLink) Update(as curve.Scalar, u *tower.Update, done func(*tower.Report, error), hungUp func()) {
	t, caller := l.tower, curve.Public(as)
	l.after(l.upTo(100*ms), func() {
		var report *tower.Report
		err := errors.New("the connection has ended")
		switch {
		case t.now < t.downUntil:
		case t.deaf:
			t.first[caller] = cmp.Or(t.first[caller], u)
			report, err = t.rules.Update(caller, t.first[caller])
		case t.storming && t.oneIn(10):
			_, _ = t.rules.Update(caller, u)
		default:
			report, err = t.rules.Update(caller, u)
		}
		if err == nil && report.Newer != nil {
			t.count("secrets returned by the tower")
			if l.sound() {
				t.fail("%v has sent its tower a secret that its disk did not have", l)
			}
		}
		answerIn := l.upTo(100 * ms)
		l.later(answerIn, func() { done(report, err) })
		if err == nil {
			t.callers = append(t.callers, func() { l.later(answerIn+ms, hungUp) })
		}
	})
}

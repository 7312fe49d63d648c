package tokens

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

const limit = 1000

type noSpends struct{}

func (noSpends) Attribute(chainhash.Hash, ln.Sat, string) {}

// scene is a Registry with one token.
type scene struct {
	*testing.T
	*grouptest.World
	control *grouptest.Group
	token   *op.Token
	calls   uint64
}

func newScene(t *testing.T, seed uint64) *scene {
	s := &scene{T: t, World: grouptest.New(seed)}
	s.control = s.NewNode().Add(group.Control, func(env group.Env) group.App {
		r := Open(env, noSpends{})
		return grouptest.Func(func(events []any) time.Time {
			for _, e := range events {
				require.True(t, r.Call(e.(*group.Call)))
			}
			return r.Tick()
		})
	})
	s.token = s.control.Ask(&op.CreateToken{Token: op.Token{Name: "shop", DailyLimit: limit, Expires: s.Now().AddDate(1, 0, 0)}}).(*op.Token)
	return s
}

func (s *scene) newCall(key string, most ln.Msat) *op.BeginCall {
	s.calls++
	return &op.BeginCall{Nonce: s.token.Nonce, Most: most, Record: op.AuditRecord{ID: s.calls, At: s.Now(), Token: "shop", Charge: []byte(key)}}
}

func (s *scene) begin(key string, most ln.Msat) *op.BeginCall {
	call := s.newCall(key, most)
	require.IsType(s, &op.CallBegun{}, s.control.Ask(call))
	return call
}

func ending(call *op.BeginCall, outcome op.Code, cost ln.Msat) *op.RecordCalls {
	r := call.Record
	r.Outcome, r.Cost = outcome, cost
	return &op.RecordCalls{Records: []op.AuditRecord{r}}
}

func (s *scene) end(call *op.BeginCall, outcome op.Code, cost ln.Msat) {
	s.control.Ask(ending(call, outcome, cost))
}

func (s *scene) refusal(request any) op.Code { return s.control.Ask(request).(*op.Error).Code }

func (s *scene) spent() int {
	return int(codec.Stored[op.Token](s.control.Ask(&op.ListTokens{Limit: 1}).(*op.Rows).Rows[0].Value).Spent)
}

func TestTheLimitSlidesAndARepeatIsFree(t *testing.T) {
	s := newScene(t, 1)
	first := s.begin("a", 700)
	require.Equal(t, op.LimitExceeded, s.refusal(s.newCall("b", 301)))
	s.end(first, op.Succeeded, 600)
	s.Skip(Window / 2)
	s.end(s.begin("b", 400), op.Succeeded, 400)
	s.end(s.begin("a", 700), op.Succeeded, 600)
	require.Equal(t, limit, s.spent())
	s.Skip(Window / 2)
	require.Equal(t, op.LimitExceeded, s.refusal(s.newCall("c", 1)))
	s.Skip(time.Second)
	require.Equal(t, 400, s.spent())
}

func TestOnlyACertainFailureFreesACharge(t *testing.T) {
	s := newScene(t, 1)
	first, second := s.begin("a", 100), s.begin("a", 150)
	s.end(first, op.PeerOffline, 0)
	s.end(first, op.PeerOffline, 0)
	require.Equal(t, 150, s.spent(), "the second may yet pay")
	s.end(second, op.NoRoute, 0)
	require.Equal(t, op.Conflict, s.refusal(second), "a late copy reserves nothing")
	require.Zero(t, s.spent())

	s.end(s.begin("b", 100), op.NoAnswer, 0)
	s.end(s.begin("b", 100), op.Conflict, 0)
	require.Equal(t, 100, s.spent())
	s.end(s.begin("b", 100), op.Succeeded, 90)
	require.Equal(t, 90, s.spent())
}

func TestAnOverrideEndsTheTokensFromBeforeItAndAMoveDoesNot(t *testing.T) {
	s := newScene(t, 1)
	restart := func(overrides, overrulings uint32) {
		s.control.Stop()
		s.control.Overrides, s.control.Overrulings = overrides, overrulings
		s.control.Crash()
	}
	restart(1, 0)
	s.begin("a", 1)
	restart(2, 1)
	require.Equal(t, op.Unauthenticated, s.refusal(s.newCall("b", 1)))
	next := s.control.Ask(&op.CreateToken{Token: op.Token{Name: "next"}}).(*op.Token)
	restart(2, 1)
	require.IsType(t, next, s.control.Ask(&op.CheckToken{Name: next.Name, Nonce: next.Nonce}))
}

func TestAChargeThatAFastClockHasDatedLapsesInADay(t *testing.T) {
	s := newScene(t, 1)
	s.Skip(10 * Window)
	call := s.newCall("a", 700)
	call.Outflow = &op.Outflow{Channel: "1x1x1"}
	s.control.Ask(call)
	s.end(call, op.Succeeded, 700)
	ended := *codec.Stored[op.Outflow](s.control.Ask(&op.ListOutflows{Limit: 1}).(*op.Rows).Rows[0].Value)
	s.Skip(-10 * Window)
	s.control.Ask(&op.EndOutflows{Ended: []op.Outflow{ended}})
	s.Skip(time.Hour)
	require.Equal(t, 700, s.spent())
	s.Skip(Window + time.Second)
	require.Zero(t, s.spent())
}

func TestAKeyOnAnotherChannelCannotTakeOverACharge(t *testing.T) {
	s := newScene(t, 1)
	on := func(channel string) *op.BeginCall {
		call := s.newCall("a", 700)
		call.Outflow = &op.Outflow{Channel: channel}
		return call
	}
	refused, unanswered := on("2x2x2"), on("1x1x1")
	s.control.Ask(refused)
	s.end(refused, op.NotFound, 0)
	require.IsType(t, &op.CallBegun{}, s.control.Ask(unanswered))
	s.end(unanswered, op.NoAnswer, 0)
	require.Equal(t, op.Conflict, s.refusal(on("2x2x2")))
	require.IsType(t, &op.CallBegun{}, s.control.Ask(on("1x1x1")))
	require.Equal(t, 700, s.spent())
}

func TestATokenEndsForGood(t *testing.T) {
	s := newScene(t, 1)
	again, wider := &op.CreateToken{Token: *s.token}, &op.CreateToken{Token: *s.token}
	wider.Token.DailyLimit++
	require.Equal(t, s.token.Nonce, s.control.Ask(again).(*op.Token).Nonce)
	require.Equal(t, op.Conflict, s.refusal(wider))
	require.Equal(t, op.Unauthenticated, s.refusal(&op.CheckToken{Name: "shop", Nonce: s.token.Nonce + 1}))

	s.control.Ask(&op.RevokeToken{Name: "shop"})
	s.control.Crash()
	require.Equal(t, op.Conflict, s.refusal(again))
	require.Equal(t, op.Unauthenticated, s.refusal(s.newCall("a", 1)))

	s = newScene(t, 1)
	s.Skip(s.token.Expires.Sub(s.Now()) - time.Second)
	s.begin("a", 1)
	s.Skip(time.Second)
	require.Equal(t, op.Unauthenticated, s.refusal(s.newCall("a", 1)))
}

// Calls overlap, repeat each other, fail, time out and lose their machines, and the leader changes. The model pays each key at most once.
func TestNoDayHasMoreThanTheLimitSpent(t *testing.T) {
	type payment struct {
		allowed time.Time
		cost    ln.Msat
	}
	for seed := range uint64(30) {
		s, random := newScene(t, seed), rand.New(rand.NewPCG(seed, 0))
		ask := func(request any) any {
			if random.IntN(10) == 0 {
				s.control.Call(request)
				s.control.Step()
				s.control.CrashMidFlush()
			}
			return s.control.Ask(request)
		}
		var open []*op.BeginCall
		paid, refused := map[string]payment{}, 0
		for step := range 1000 {
			s.Skip(time.Duration(random.IntN(30)) * time.Minute)
			if len(open) == 0 || len(open) < 6 && random.IntN(2) == 0 {
				call := s.newCall(fmt.Sprint(step/15+random.IntN(3)), ln.Msat(100+random.IntN(300)))
				if _, begun := ask(call).(*op.CallBegun); begun {
					open = append(open, call)
				} else {
					refused++
				}
				continue
			}
			i := random.IntN(len(open))
			call, key := open[i], string(open[i].Record.Charge)
			open = slices.Delete(open, i, i+1)
			outcome := op.PeerOffline
			if _, done := paid[key]; !done && random.IntN(3) == 0 {
				paid[key] = payment{call.Record.At, call.Most - ln.Msat(random.IntN(20))}
			}
			if _, done := paid[key]; done {
				outcome = op.Succeeded
			}
			switch random.IntN(8) {
			case 0: // Its machine is lost.
			case 1:
				ask(ending(call, op.NoAnswer, 0))
			default:
				ask(ending(call, outcome, paid[key].cost))
			}
		}
		for _, first := range paid {
			var sum ln.Msat
			for _, p := range paid {
				if after := p.allowed.Sub(first.allowed); after >= 0 && after <= Window {
					sum += p.cost
				}
			}
			require.LessOrEqual(t, sum, ln.Msat(limit), "seed %d", seed)
		}
		require.Greater(t, len(paid), 10)
		require.Positive(t, refused)
		s.Skip(Window + time.Second)
		require.Zero(t, s.spent())
		require.Empty(t, append(s.control.Keys(keyspace.Charges), s.control.Keys(keyspace.ChargeTimes)...))
	}
}

func TestTheAuditLogIsPagedFilteredAndPruned(t *testing.T) {
	s, all := newScene(t, 1), &op.RecordCalls{}
	const count = 2*maxScanned + 10
	at := func(i int) time.Time { return s.Now().Add(time.Duration(i) * time.Second) }
	for i := range count {
		all.Records = append(all.Records, op.AuditRecord{ID: uint64(i), At: at(i), Token: "admin", Outcome: op.Succeeded})
	}
	all.Records[3].Token = "shop"
	s.control.Ask(all)
	s.control.Ask(&op.RecordCalls{Records: []op.AuditRecord{{ID: 3, At: at(3), Token: "shop"}}})
	list := func(q op.ListAuditLog) (ids []uint64) {
		for q.Limit = 2; ; {
			page := s.control.Ask(new(q)).(*op.Rows)
			for _, row := range page.Rows {
				r := codec.Stored[op.AuditRecord](row.Value)
				require.Equal(t, op.Succeeded, r.Outcome, "a beginning that comes late leaves the end alone")
				ids = append(ids, r.ID)
			}
			if !page.More {
				return ids
			}
			q.After = page.Last()
		}
	}
	require.Equal(t, []uint64{3}, list(op.ListAuditLog{Token: "shop"}))
	require.Equal(t, []uint64{6, 5, 4, 3, 2}, list(op.ListAuditLog{From: at(2), Until: at(7)}))
	for q := (op.PruneAuditLog{Before: at(count - 2), After: []byte{}}); q.After != nil; {
		q.After = s.control.Ask(new(q)).(*op.Pruning).Next
	}
	require.Equal(t, []uint64{count - 1, count - 2}, list(op.ListAuditLog{}))
}

func TestNoLapsedChargeRefusesACallForGood(t *testing.T) {
	s := newScene(t, 1)
	for i := range 3 * maxExpired {
		s.begin(fmt.Sprint(i), 0)
	}
	s.Skip(time.Second)
	s.begin("last", limit)
	s.Skip(Window + time.Second)
	require.Equal(t, op.Busy, s.refusal(s.newCall("next", limit)))
	s.Advance(time.Second)
	s.begin("next", limit)
}

func TestAChargeThatAFastClockHasDatedLapsesADayAfterThatIsNoticed(t *testing.T) {
	s := newScene(t, 1)
	s.Skip(300 * Window)
	s.begin("a", limit)
	s.Skip(-300 * Window)
	require.Equal(t, limit, s.spent())
	s.Skip(Window + time.Second)
	require.Zero(t, s.spent())
}

func TestAChargeCountsUntilADayAfterItsMoneyHasLeft(t *testing.T) {
	s := newScene(t, 1)
	call := s.newCall("payout", limit)
	call.Outflow = &op.Outflow{Key: "payout", Channel: "1x2x3"}
	require.IsType(t, &op.CallBegun{}, s.control.Ask(call))
	s.end(call, op.Succeeded, limit)
	s.Skip(3 * Window)
	require.Equal(t, op.LimitExceeded, s.refusal(s.newCall("next", 1)))

	ended := codec.Stored[op.Outflow](s.control.Ask(&op.ListOutflows{Limit: 1}).(*op.Rows).Rows[0].Value)
	ended.Left = s.Now().Add(-Window / 2)
	s.control.Ask(&op.EndOutflows{Ended: []op.Outflow{*ended}})
	require.Equal(t, limit, s.spent())
	s.Skip(Window/2 + time.Second)
	require.Zero(t, s.spent())
	require.Empty(t, s.control.Keys(keyspace.Outflows))
}

func (s *scene) rotate(grace time.Duration, change func(*op.Token)) (former uint64) {
	terms := *s.token
	change(&terms)
	s.token = s.control.Ask(&op.RotateToken{Token: terms, Nonce: terms.Nonce + 1, Grace: grace}).(*op.Token)
	return terms.Nonce
}

func TestASecondRotationLeavesTheFirstGrace(t *testing.T) {
	s, same := newScene(t, 1), func(*op.Token) {}
	works := func(nonce uint64) bool {
		_, ok := s.control.Ask(&op.CheckToken{Name: "shop", Nonce: nonce}).(*op.Token)
		return ok
	}
	first := s.rotate(time.Hour, same)
	s.Advance(40 * time.Minute)
	second := s.rotate(time.Hour, same)
	require.Equal(t, []bool{true, true}, []bool{works(first), works(second)})
	s.Advance(21 * time.Minute)
	require.Equal(t, []bool{false, true}, []bool{works(first), works(second)})
	third := s.rotate(time.Hour, same)
	s.rotate(0, same)
	require.Equal(t, []bool{false, false}, []bool{works(second), works(third)})
}

func TestANewLimitCountsWhatWasSpentWithoutOne(t *testing.T) {
	s := newScene(t, 1)
	s.rotate(0, func(t *op.Token) { t.DailyLimit, t.Unlimited = 0, true })
	s.end(s.begin("first", 2*limit), op.Succeeded, limit)
	s.rotate(0, func(t *op.Token) { t.DailyLimit, t.Unlimited = limit, false })
	require.Equal(t, &op.CallBegun{Repeat: true}, s.control.Ask(s.newCall("first", 2*limit)))
	require.Equal(t, op.LimitExceeded, s.refusal(s.newCall("second", 1)))
}

func TestRenewingAnExpiredTokenRevivesNoSecret(t *testing.T) {
	s, week := newScene(t, 1), 7*24*time.Hour
	first := s.rotate(week, func(t *op.Token) { t.Expires = s.Now().Add(time.Hour) })
	s.Advance(2 * time.Hour)
	second := s.rotate(week, func(t *op.Token) { t.Expires = time.Time{} })
	for _, nonce := range []uint64{first, second} {
		require.IsType(t, &op.Error{}, s.control.Ask(&op.CheckToken{Name: "shop", Nonce: nonce}))
	}
}

func TestNoFeeLimitOverflowsWhatAnUnlimitedTokenHasSpent(t *testing.T) {
	s := newScene(t, 1)
	s.rotate(0, func(t *op.Token) { t.DailyLimit, t.Unlimited = 0, true })
	for i := range 5 {
		s.begin(fmt.Sprint("any fee ", i), ln.MaxMoney.Msat())
	}
	s.rotate(0, func(t *op.Token) { t.DailyLimit, t.Unlimited = limit, false })
	require.Equal(t, op.LimitExceeded, s.refusal(s.newCall("over", limit+1)))
}

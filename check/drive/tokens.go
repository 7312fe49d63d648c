package drive

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// dailyLimitMsat is enough for about half of what a token's holders ask for.
const dailyLimitMsat = 100_000_000

// delegate creates one named token after another. Its holders race each other to its limit, and often race its revocation too.
func (c client) delegate(round context.Context) {
	for sleep(round, c.between(100*time.Millisecond, time.Second)) {
		name := c.name("token")
		create := &pb.CreateTokenRequest{Name: name, Methods: []string{"Keysend", "Withdraw"}, DailyLimitMsat: dailyLimitMsat}
		c.secrets.Store(name, answer[*pb.CreateTokenResponse](c.need(c.rig.Hub, create)).GetSecret())
		admin := c.fork("")
		work := []func(){func() {
			sleep(round, admin.between(500*time.Millisecond, 4*time.Second))
			admin.need(c.rig.Hub, &pb.RevokeTokenRequest{Name: name})
			admin.spend(round, name)
		}}
		for range 20 {
			holder := c.fork("")
			work = append(work, func() {
				sleep(round, time.Duration(holder.IntN(3))*time.Second)
				holder.spend(round, name)
			})
		}
		together(work...)
		c.once(c.rig.Hub, &pb.ListAuditLogRequest{TokenName: name, PageSize: 10})
	}
}

// spend has the hub pay a phone or an address with a named token.
func (c client) spend(round context.Context, token string) {
	sat := 5000 + c.Int64N(10_000)
	if c.chance(0.05) {
		c.op = c.name("withdraw")
		request := &pb.WithdrawRequest{IdempotencyKey: c.op, Address: c.outside(), AmountSat: sat, FeeLimitSat: 5000}
		if c.tryAs(round, token, request) { // only its answer names a withdrawal's transaction
			repeat := proto.CloneOf(request)
			repeat.KeyOwner = token
			c.insist(c.rig.Hub, repeat)
		}
		return
	}
	c.op = c.name("pay")
	p := payment{op: c.op, keyOwner: token, payer: c.rig.Hub, payee: pick(c, c.rig.Phones)}
	c.track(p)
	c.tryAs(round, token, &pb.KeysendRequest{IdempotencyKey: c.op, NodeId: c.ids[p.payee.Name], AmountMsat: sat * 1000, FeeLimitMsat: new(int64(1000))})
}

// tryAs makes a call with a named token a few times. It reports whether the call may have taken effect though no answer said so.
func (c client) tryAs(round context.Context, token string, request proto.Message) (doubt bool) {
	for range 5 {
		call := c.onceAs(token, c.rig.Hub, request)
		if call.OK() {
			return false
		}
		doubt = doubt || call.Result == record.NoAnswer
		if call.Refused() && !judge.Denied(call) || !sleep(round, c.between(20*time.Millisecond, 300*time.Millisecond)) {
			break
		}
	}
	return doubt
}

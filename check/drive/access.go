package drive

import (
	"context"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// trespass calls the methods that a token may not, at machines that are being restarted and added.
func (c client) trespass(round context.Context) {
	methods := pb.File_spliced_v1_service_proto.Services().Get(0).Methods()
	for sleep(round, c.between(20*time.Millisecond, 200*time.Millisecond)) {
		method, scope := methods.Get(c.IntN(methods.Len())), pick(c, []string{"invoice", "read-only", "channels", record.WrongToken})
		if method.Name() != record.Subscribe && !judge.Allows(scope, string(method.Name())) {
			// An earlier release lacks some of the methods.
			if n := pick(c, []*rig.Node{c.rig.Hub, pick(c, c.rig.Phones)}); !n.Outdated() {
				c.trespassOn(n, method, scope)
			}
		}
	}
}

func (c client) trespassOn(n *rig.Node, method protoreflect.MethodDescriptor, scope string) {
	request, err := record.Parse(string(method.Input().Name()), []byte("{}"))
	if c.must(err); err != nil {
		return
	}
	if w, ok := request.(*pb.WithdrawRequest); ok { // one that would go through, and then show in the books
		w.Address, w.AmountSat = c.outside(), 10_000
	}
	c.call(n, &record.Call{Machine: pick(c, c.serving(n)), Token: scope, Request: request}, time.Second)
}

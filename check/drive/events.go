package drive

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// follow reads a node's events from the first, and takes its cursor to another machine every few seconds.
func (c client) follow(ctx context.Context, n *rig.Node) {
	request := &pb.SubscribeEventsRequest{FromStart: true}
	for sleep(ctx, c.between(10*time.Millisecond, 300*time.Millisecond)) {
		request = c.listen(ctx, n, request)
	}
}

// listen records each message that it acts on as a call, and returns the request that resumes after them.
// Now and then it hangs up on one without storing its cursor, as a client that crashed would.
func (c client) listen(ctx context.Context, n *rig.Node, request *pb.SubscribeEventsRequest) *pb.SubscribeEventsRequest {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(c.between(time.Second, 8*time.Second), cancel).Stop()
	machine := pick(c, c.serving(n))
	next := func() *record.Call {
		return &record.Call{Start: c.now(), Node: n.Name, Machine: machine, Method: record.Subscribe, Request: request}
	}
	call := next()
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set("Authorization", "Bearer "+n.Tokens[rig.Admin])
	stream, err := splicedv1connect.NewNodeServiceClient(c.http, n.Machines[machine].URL).SubscribeEvents(ctx, request)
	if err != nil {
		return request
	}
	defer stream.Close()
	for stream.Receive() && !c.chance(0.02) {
		call.Result, call.Response, request = record.OK, stream.Msg(), &pb.SubscribeEventsRequest{Cursor: stream.Msg().Cursor}
		c.finish(call)
		call = next()
	}
	if failure := (*connect.Error)(nil); errors.As(stream.Err(), &failure) && len(failure.Details()) == 1 {
		detail, _ := failure.Details()[0].Value() // one that cannot be read has no code
		refusal, _ := detail.(*pb.Error)
		call.Result, call.Message, call.Retryable = refusal.GetCode(), refusal.GetMessage(), refusal.GetRetryable()
		c.finish(call)
	}
	return request
}

// awaitEvents gives the streams a minute to tell of all that the final reads found.
func (r *run) awaitEvents() {
	for end := time.Now().Add(time.Minute); time.Now().Before(end) && sleep(r.ctx, 500*time.Millisecond); {
		if !judge.AwaitsEvents(r.soFar()) {
			return
		}
	}
}

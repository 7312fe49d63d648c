package drive

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// streamer returns the generated client for a call, since a stream is not plain JSON.
func (r *run) streamer(ctx context.Context, n *rig.Node, c *record.Call) (context.Context, splicedv1connect.NodeServiceClient) {
	ctx, info := connect.NewClientContext(ctx)
	r.authorize(info.RequestHeader(), n, c)
	return ctx, splicedv1connect.NewNodeServiceClient(r.http, n.Machines[c.Machine].URL)
}

// refused reports whether the node ended a stream with an error of its own, and enters that in the call.
func refused(c *record.Call, err error) bool {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok || len(failure.Details()) != 1 {
		return false
	}
	detail, _ := failure.Details()[0].Value() // one that cannot be read has no code
	refusal, _ := detail.(*pb.Error)
	c.Result, c.Message, c.Retryable, c.Response = refusal.GetCode(), refusal.GetMessage(), refusal.GetRetryable(), nil
	return true
}

// export is post for the export, whose messages make one answer.
func (r *run) export(ctx context.Context, n *rig.Node, c *record.Call, request *pb.ExportBooksRequest) error {
	ctx, service := r.streamer(ctx, n, c)
	stream, err := service.ExportBooks(ctx, request)
	if err != nil {
		return err
	}
	return mergeStream(c, stream)
}

// backUp is the same for a backup.
func (r *run) backUp(ctx context.Context, n *rig.Node, c *record.Call, request *pb.BackupRequest) error {
	ctx, service := r.streamer(ctx, n, c)
	stream, err := service.Backup(ctx, request)
	if err != nil {
		return err
	}
	return mergeStream(c, stream)
}

func mergeStream[T any, P interface {
	*T
	proto.Message
}](c *record.Call, stream *connect.ServerStreamForClient[T]) error {
	defer stream.Close()
	for c.Result, c.Response = record.OK, P(new(T)); stream.Receive(); {
		proto.Merge(c.Response, P(stream.Msg()))
	}
	if refused(c, stream.Err()) {
		return nil
	}
	return stream.Err()
}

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
	ctx, service := c.streamer(ctx, n, call)
	stream, err := service.SubscribeEvents(ctx, request)
	if err != nil {
		return request
	}
	defer stream.Close()
	for stream.Receive() && !c.chance(0.02) {
		call.Result, call.Response, request = record.OK, stream.Msg(), &pb.SubscribeEventsRequest{Cursor: stream.Msg().Cursor}
		c.finish(call)
		c.heed(stream.Msg().Events)
		call = next()
	}
	if refused(call, stream.Err()) {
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

package mobile

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var errStopped = api.Stopped("the node has been stopped")

// Call makes one call of the API, or one of package phone's waits, in JSON.
func (n *Node) Call(method, request string, timeoutMs int32) (string, error) {
	answer, err := n.call(method, fromJSON(request), timeoutMs)
	if err != nil {
		return "", failure(err)
	}
	return toJSON(answer)
}

// CallBinary is Call for messages in protobuf's binary form.
func (n *Node) CallBinary(method string, request []byte, timeoutMs int32) ([]byte, error) {
	answer, err := n.call(method, func(into proto.Message) error { return proto.Unmarshal(request, into) }, timeoutMs)
	if err != nil {
		return nil, failure(err)
	}
	data, err := proto.Marshal(answer)
	return data, failure(err)
}

func (n *Node) call(method string, decode decoder, timeoutMs int32) (proto.Message, error) {
	ctx, cancel := within(n.running, timeoutMs)
	defer cancel()
	return invoke(ctx, n, n.methods, method, decode)
}

type decoder func(into proto.Message) error

func fromJSON(text string) decoder {
	return func(into proto.Message) error { return protojson.Unmarshal([]byte(cmp.Or(text, "{}")), into) }
}

func toJSON(m proto.Message) (string, error) {
	text, err := api.JSON.Marshal(m)
	return string(text), failure(err)
}

// waits gives those of package phone the shape of the API's methods.
type waits struct{ phone *phone.Phone }

func (w waits) WaitCurrent(ctx context.Context, _ *emptypb.Empty) (*pb.GetBalanceResponse, error) {
	return w.phone.WaitCurrent(ctx)
}

func (w waits) WaitOpen(ctx context.Context, r *pb.GetChannelRequest) (*pb.Channel, error) {
	return w.phone.WaitOpen(ctx, r.Channel)
}

func (w waits) WaitPaid(ctx context.Context, r *pb.GetInvoiceRequest) (*pb.Invoice, error) {
	return w.phone.WaitPaid(ctx, r.PaymentHash)
}

func (w waits) WaitLocked(ctx context.Context, splice *pb.Splice) (*pb.Splice, error) {
	return w.phone.WaitLocked(ctx, splice)
}

func (w waits) WaitUnneeded(ctx context.Context, r *pb.GetChannelRequest) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, w.phone.WaitUnneeded(ctx, r.Channel)
}

func (w waits) HandleWake(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, w.phone.HandleWake(ctx)
}

func (w waits) Leave(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, w.phone.Leave(ctx)
}

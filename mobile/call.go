package mobile

import (
	"cmp"
	"context"
	"reflect"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/op"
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
	answer, err := n.invoke(ctx, method, false, decode)
	if err != nil {
		return nil, err
	}
	return answer.Interface().(proto.Message), nil
}

type decoder func(into proto.Message) error

func fromJSON(text string) decoder {
	return func(into proto.Message) error { return protojson.Unmarshal([]byte(cmp.Or(text, "{}")), into) }
}

func toJSON(m proto.Message) (string, error) {
	text, err := api.JSON.Marshal(m)
	return string(text), failure(err)
}

// invoke finds a method by reflection, so that each one which the API gains is there for apps too.
func (n *Node) invoke(ctx context.Context, name string, streams bool, decode decoder) (answer reflect.Value, err error) {
	var method reflect.Value
	switch described := api.Methods().ByName(protoreflect.Name(name)); {
	case n.running.Err() != nil:
		return answer, errStopped
	case described != nil && described.IsStreamingServer() == streams:
		method = reflect.ValueOf(n.phone).MethodByName(name)
	case !streams:
		method = reflect.ValueOf(waits{n.phone}).MethodByName(name)
	}
	if !method.IsValid() {
		return answer, op.BadField("method", "%q is not one of this kind: Open takes the streams, and Call all others", name)
	}
	request := reflect.New(method.Type().In(1).Elem())
	if err := decode(request.Interface().(proto.Message)); err != nil {
		return answer, op.BadField("request", "%v", err)
	}
	results := method.Call([]reflect.Value{reflect.ValueOf(ctx), request})
	err, _ = results[1].Interface().(error)
	return results[0], err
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

func (w waits) Leave(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, w.phone.Leave(ctx)
}

package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// keyed gives c an idempotency key.
func (a *app) keyed(c *cobra.Command) *cobra.Command {
	c.Flags().StringVar(&a.key, "key", "", "an idempotency key: repeating the command with it never does it twice (default: a new one)")
	c.Flags().StringVar(&a.history, "history", "", "the `id` that spliced info showed before the key's first use, so that no restore has it done twice")
	a.keyOwnerFlag(c)
	return c
}

// keyOwnerFlag is for a command that takes a key.
func (a *app) keyOwnerFlag(c *cobra.Command) {
	c.Flags().StringVar(&a.keyOwner, "key-owner", "", "the `name` of the token whose key that is, if it is another's")
}

// chooseKey makes a key if the user has given none. Unlike one that the node makes, it can be shown if no answer comes.
func (a *app) chooseKey() error {
	a.keyGiven = a.key != ""
	switch {
	case a.keyGiven:
	case a.keyOwner != "":
		return op.BadField("--key-owner", "needs --key")
	case a.history != "":
		return op.BadField("--history", "needs --key")
	default:
		a.key, a.wantsHistory = node.NewKey(), true
	}
	return nil
}

// keyFields fills in what goes with a key, in each request that has the fields for it. Only a key that this command has
// made gets the present history, which would pass the retry of an older one off as new.
func (a *app) keyFields(plain api.Client) connect.ClientOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			message := request.Any().(proto.Message).ProtoReflect()
			fields := message.Descriptor().Fields()
			if a.wantsHistory && fields.ByName("history") != nil {
				info, err := plain.GetInfo(ctx, &pb.GetInfoRequest{})
				if err != nil && api.Detail(err).GetCode() != string(op.Forbidden) { // A named token need not have GetInfo.
					return nil, err
				}
				a.history, a.wantsHistory = info.GetHistory(), false
			}
			for name, value := range map[protoreflect.Name]string{"key_owner": a.keyOwner, "history": a.history} {
				if field := fields.ByName(name); field != nil {
					message.Set(field, protoreflect.ValueOfString(value))
				}
			}
			return next(ctx, request)
		}
	}))
}

func (a *app) keyAdvice(purpose string) string {
	if a.key == "" {
		return ""
	}
	advice := fmt.Sprintf(". %s, and never do it twice, repeat the command with --key %q", purpose, a.key)
	if a.history != "" {
		advice += " --history " + a.history
	}
	return advice
}

package cli

import (
	"context"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) messageCommand() *cobra.Command {
	sign, verify := command("sign", "Sign a text with the node's key"), command("verify NODE_ID SIGNATURE", "Fail unless that node has signed the text")
	var message string
	for _, c := range []*cobra.Command{sign, verify} {
		c.Flags().StringVarP(&message, "message", "m", "", "the `text`, in which every space counts")
	}
	return parent("message", "Sign and verify texts, as lnd and Core Lightning do",
		remote(a, sign,
			func(ctx context.Context, node api.Client, _ []string) (*pb.SignMessageResponse, error) {
				return node.SignMessage(ctx, &pb.SignMessageRequest{Message: message})
			},
			func(p *page, r *pb.SignMessageResponse) { p.row(r.Signature) }),
		remote(a, verify,
			func(ctx context.Context, node api.Client, args []string) (*pb.VerifyMessageResponse, error) {
				answer, err := node.VerifyMessage(ctx, &pb.VerifyMessageRequest{Message: message, NodeId: args[0], Signature: args[1]})
				if err == nil && !answer.Valid {
					err = op.BadField("SIGNATURE", "is not that node's signature of this text")
				}
				return answer, err
			},
			func(p *page, _ *pb.VerifyMessageResponse) { p.row("The signature is valid.") }),
	)
}

package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) webhookCommand() *cobra.Command {
	create := command("create NAME URL", "Post the node's events to a URL from now on, and print the signing secret")
	events := create.Flags().StringSlice("events", nil, "the `kinds` of event to send, such as invoice,payment,wake (default: all)")
	return parent("webhook", "Have events posted to your server",
		remote(a, create,
			func(ctx context.Context, node api.Client, args []string) (*pb.CreateWebhookResponse, error) {
				return node.CreateWebhook(ctx, &pb.CreateWebhookRequest{Name: args[0], Url: args[1], Events: *events})
			},
			func(p *page, r *pb.CreateWebhookResponse) { p.row(r.Secret) }),
		remote(a, command("list", "List the webhooks, and say why any is failing"),
			func(ctx context.Context, node api.Client, _ []string) (*pb.GetWebhooksResponse, error) {
				return node.GetWebhooks(ctx, &pb.GetWebhooksRequest{})
			},
			func(p *page, r *pb.GetWebhooksResponse) {
				table(p, r.Webhooks, "No webhooks.", []any{"NAME", "URL", "EVENTS", "LAST DELIVERY", "FAILING SINCE", "FAILURE"}, func(w *pb.Webhook) []any {
					return []any{w.Name, w.Url, cmp.Or(strings.Join(w.Events, ","), "all"), w.DeliveredAt, w.FailingSince, w.Failure}
				})
			}),
		remote(a, command("delete NAME", "Stop a webhook, and give up the events that it has not been sent"),
			func(ctx context.Context, node api.Client, args []string) (*pb.DeleteWebhookResponse, error) {
				return node.DeleteWebhook(ctx, &pb.DeleteWebhookRequest{Name: args[0]})
			},
			func(p *page, _ *pb.DeleteWebhookResponse) { p.row("Deleted.") }),
	)
}

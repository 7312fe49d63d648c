package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
)

// listing is one page of a list.
type listing interface {
	proto.Message
	GetNextPageToken() string
}

// allPages follows a list to its end, and returns it as one page. It begins again if a reorg spoils the token.
func allPages[R any, A listing](ctx context.Context, list func(context.Context, *R) (A, error), request *R, token *string) (A, error) {
	all, err := list(ctx, request)
	for err == nil && all.GetNextPageToken() != "" {
		*token = all.GetNextPageToken()
		m := all.ProtoReflect()
		m.Clear(m.Descriptor().Fields().ByName("next_page_token"))
		var next A
		if next, err = list(ctx, request); err == nil {
			proto.Merge(all, next)
		} else if api.Describe(err).Code == string(op.Conflict) {
			*token = ""
			all, err = list(ctx, request)
		}
	}
	return all, err
}

// firstPage passes over the empty pages that a filter can give.
func firstPage[R any, A listing](ctx context.Context, list func(context.Context, *R) (A, error), request *R, token *string) (A, error) {
	for {
		page, err := list(ctx, request)
		if err != nil || page.GetNextPageToken() == "" {
			return page, err
		}
		if m := page.ProtoReflect(); m.Has(m.Descriptor().Fields().ByNumber(1)) { // the items
			return page, nil
		}
		*token = page.GetNextPageToken()
	}
}

// pageFlags are for a list that may be too long to print.
type pageFlags struct {
	size  int32
	token string
}

func addPageFlags(c *cobra.Command) *pageFlags {
	f := &pageFlags{}
	c.Flags().Int32Var(&f.size, "page-size", api.MaxPageSize/20, "the most to list")
	c.Flags().StringVar(&f.token, "page-token", "", "go on from where an earlier page ended")
	return f
}

func showMore(p *page, answer listing) {
	if token := answer.GetNextPageToken(); token != "" {
		p.gap()
		p.row("For older ones, add --page-token=" + token)
	}
}

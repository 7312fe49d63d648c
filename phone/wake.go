package phone

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// HandleWake does all that a run in the background is for, whether a push notification or a timer began it. It returns once the
// node has read the chain, heard its peers, and finished every payment, splice and close that needs it, so that the app may stop.
// Like [Phone.Leave] it ends the foreground. If ctx ends first, the app should schedule another run.
func (p *Phone) HandleWake(ctx context.Context) error {
	heard := map[string]bool{}
	for {
		// A first payment opens its channel during this wait, so the channels are listed after it.
		if err := p.Leave(ctx); err != nil {
			return err
		}
		channels, err := await(ctx, p, func() (*[]*pb.Channel, error) { return p.allChannels(ctx) })
		if err != nil {
			return err
		}
		awaited := slices.DeleteFunc(*channels, func(c *pb.Channel) bool {
			return !c.Needed && !unfinished(c) && (heard[c.Alias] || !live(c))
		})
		if len(awaited) == 0 {
			return nil
		}
		waits, waiting := errgroup.WithContext(ctx)
		for _, c := range awaited {
			heard[c.Alias] = true
			waits.Go(func() error { return p.WaitUnneeded(waiting, c.Alias) })
		}
		if err := waits.Wait(); err != nil {
			return err
		}
	}
}

// allChannels has the shape of a look for await.
func (p *Phone) allChannels(ctx context.Context) (*[]*pb.Channel, error) {
	var all []*pb.Channel
	for request := new(pb.ListChannelsRequest); ; {
		page, err := p.ListChannels(ctx, request)
		if err != nil {
			return nil, err
		}
		all, request.PageToken = append(all, page.Channels...), page.NextPageToken
		if request.PageToken == "" {
			return &all, nil
		}
	}
}

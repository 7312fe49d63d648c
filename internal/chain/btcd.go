package chain

import (
	"context"
	"slices"
	"time"
)

// btcd does not say that it is catching up: it knows of no header past its last block. Nor does it date its answers.
// So a server that gives no work, as it does not, is asked for its peers and its clock.

// inquiryPolls is the number of polls between those questions.
const inquiryPolls = 16

// inquiry is their last answer.
type inquiry struct {
	at time.Time
	// height is the one that most of the peers which the server has dialled have reached, or zero.
	height int32
}

// inquire learns nothing from a server that refuses, as btcd does its limited user.
func (c *Client) inquire(ctx context.Context) {
	now := time.Now().Round(0)
	if len(c.work) > 0 {
		c.inquiry = inquiry{}
		return
	}
	if now.Sub(c.inquiry.at).Abs() < inquiryPolls*c.poll {
		return
	}
	var peers []struct {
		Inbound                       bool
		StartingHeight, CurrentHeight int32
	}
	active, _ := c.rpc.current()
	c.askTime(ctx, active, newCall(&peers, "getpeerinfo"))
	var heights []int32
	for _, p := range peers {
		if !p.Inbound { // Anybody can call it, and claim anything.
			heights = append(heights, max(p.StartingHeight, p.CurrentHeight))
		}
	}
	c.inquiry = inquiry{at: now}
	if slices.Sort(heights); len(heights) > 0 {
		c.inquiry.height = heights[(len(heights)-1)/2]
	}
}

// askTime notes a server's clock, and makes other calls in the same batch. The result of any that fails stays empty.
func (c *Client) askTime(ctx context.Context, of *server, others ...*call) {
	ctx, cancel := context.WithTimeout(ctx, c.rpc.patience/2)
	defer cancel()
	var totals struct{ TimeMillis int64 }
	asked := time.Now()
	_ = of.batch(ctx, append(others, newCall(&totals, "getnettotals"))...)
	if totals.TimeMillis != 0 {
		of.noteDate(asked, time.UnixMilli(totals.TimeMillis))
	}
}

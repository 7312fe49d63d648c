package drive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// patience outlasts a freeze, so that what a thawed machine says to an old question is heard.
const patience = 12 * time.Second

// send makes one call at one machine, and records it.
func (r *run) send(n *rig.Node, machine int, op string, request proto.Message, timeout time.Duration) *record.Call {
	return r.call(n, &record.Call{Machine: machine, Op: op, Request: request}, timeout)
}

func (r *run) call(n *rig.Node, c *record.Call, timeout time.Duration) *record.Call {
	c.Start, c.Node, c.Method = r.now(), n.Name, strings.TrimSuffix(string(proto.MessageName(c.Request).Name()), "Request")
	if err := r.postAll(n, c, timeout); err != nil {
		c.Result, c.Response = record.NoAnswer, nil
		if failure := (*net.OpError)(nil); errors.As(err, &failure) && failure.Op == "dial" {
			c.Result = record.NotSent
		}
	}
	r.finish(c)
	return c
}

func (r *run) finish(c *record.Call) {
	c.End = r.now()
	r.note(func(rec *record.Record) { rec.Calls = append(rec.Calls, c) })
}

// postAll is post, and follows a list to its end. The call is recorded as one, with every page in its answer.
func (r *run) postAll(n *rig.Node, c *record.Call, timeout time.Duration) error {
	err := r.post(n, c, timeout)
	for err == nil {
		list, ok := c.Response.(interface{ GetNextPageToken() string })
		if !ok || list.GetNextPageToken() == "" {
			break
		}
		page := record.Call{Machine: c.Machine, Method: c.Method, Request: proto.Clone(c.Request)}
		asked, answered := page.Request.ProtoReflect(), c.Response.ProtoReflect()
		token := answered.Descriptor().Fields().ByName("next_page_token")
		asked.Set(asked.Descriptor().Fields().ByName("page_token"), answered.Get(token))
		answered.Clear(token)
		if err = r.post(n, &page, timeout); page.OK() {
			proto.Merge(c.Response, page.Response)
		} else {
			c.Result, c.Message, c.Retryable, c.Response = page.Result, page.Message, page.Retryable, nil
		}
	}
	return err
}

// post fills in the answer to a call. An error means that none came.
func (r *run) post(n *rig.Node, c *record.Call, timeout time.Duration) error {
	// The grace lets the node's own word on a passed deadline arrive.
	ctx, cancel := context.WithTimeout(r.ctx, timeout+200*time.Millisecond)
	defer cancel()
	if request, ok := c.Request.(*pb.ExportBooksRequest); ok {
		return r.export(ctx, n, c, request)
	}
	if request, ok := c.Request.(*pb.BackupRequest); ok {
		return r.backUp(ctx, n, c, request)
	}
	body, err := protojson.Marshal(c.Request)
	if err != nil {
		return err
	}
	url := n.Machines[c.Machine].URL + "/spliced.v1.NodeService/" + c.Method
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	r.authorize(request.Header, n, c)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(timeout.Milliseconds(), 10))
	response, err := r.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	c.Result, c.Message = record.NoDetail, string(body)
	var failure struct{ Message string }
	if response.StatusCode == http.StatusOK {
		if answer, unreadable := record.Parse(c.Method+"Response", body); unreadable == nil {
			c.Result, c.Message, c.Response = record.OK, "", answer
		}
	} else if code := response.Header.Get("Spliced-Code"); code != "" && json.Unmarshal(body, &failure) == nil {
		c.Result, c.Message, c.Retryable = code, failure.Message, response.Header.Get("Spliced-Retryable") == "true"
	}
	return nil
}

func (r *run) authorize(header http.Header, n *rig.Node, c *record.Call) {
	secret := n.Tokens[cmp.Or(c.Token, rig.Admin)]
	if named, ok := r.secrets.Load(c.NamedToken); ok {
		secret = named.(string)
	}
	header.Set("Authorization", "Bearer "+secret)
}

// client makes the calls of one operation, each at a machine drawn at random.
type client struct {
	*run
	*rand.Rand
	op string
}

// fork returns a client for another goroutine or operation.
func (c client) fork(op string) client {
	return client{c.run, rand.New(rand.NewPCG(c.Uint64(), c.Uint64())), op}
}

// The streams of draws that apart gives.
const (
	providerDraws = (iota + 1) << 32
	webhookDraws
)

// apart returns a client whose draws are its own, so that each seed keeps its order of faults.
func (r *run) apart(stream uint64, round int) client {
	return client{r, rand.New(rand.NewPCG(r.config.Seed, stream+uint64(round))), ""}
}

func (c client) chance(p float64) bool { return c.Float64() < p }

func (c client) between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.Int64N(int64(high-low)))
}

func pick[T any](c client, from []T) T { return from[c.IntN(len(from))] }

// once makes one call. Some deadlines are so short that they pass while the work is being done.
func (c client) once(n *rig.Node, request proto.Message) *record.Call {
	return c.onceAs("", n, request)
}

// onceAs is once with a named token, or with "" the admin's.
func (c client) onceAs(token string, n *rig.Node, request proto.Message) *record.Call {
	timeout := c.between(time.Second, patience)
	if c.chance(0.15) {
		timeout = c.between(time.Millisecond, 40*time.Millisecond)
	}
	return c.call(n, &record.Call{Machine: pick(c, c.serving(n)), Op: c.op, NamedToken: token, Request: request}, timeout)
}

// until repeats a call until its outcome is enough, or the run is over.
func (c client) until(n *rig.Node, request proto.Message, enough func(*record.Call) bool) *record.Call {
	for {
		if call := c.once(n, request); enough(call) || !sleep(c.ctx, c.between(20*time.Millisecond, 500*time.Millisecond)) {
			return call
		}
	}
}

// insist repeats a call until it succeeds or is refused for good.
func (c client) insist(n *rig.Node, request proto.Message) *record.Call {
	return c.until(n, request, func(call *record.Call) bool { return call.OK() || call.Refused() })
}

// attempt is insist for a client that may take a retryable refusal at its word, and walk away. It
// does so only if no earlier call can still take effect, so that the refusal can be held to.
func (c client) attempt(n *rig.Node, request proto.Message) *record.Call {
	doubt := false
	return c.until(n, request, func(call *record.Call) bool {
		doubt = doubt || call.Result == record.NoAnswer
		return call.OK() || call.Refused() || call.Answered() && !doubt && c.chance(0.3)
	})
}

// answer returns a call's response. It is nil, and its getters give zero values, if the call failed.
func answer[T proto.Message](call *record.Call) T {
	response, _ := call.Response.(T)
	return response
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}

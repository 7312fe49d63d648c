package judge

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// checkWebhook holds what the hub has posted to its stream of events, from the webhook's creation until the final reads.
// It returns how many things they differ about.
func (j *judge) checkWebhook() (differing int) {
	created := those(calling(j.Calls, "CreateWebhook"), (*record.Call).OK)
	if len(created) == 0 {
		return 0
	}
	const streamed, posted = 0, 1
	about := map[thing][2][]string{}
	add := func(source int, events []*pb.Event) {
		for _, e := range events {
			if at := e.At.AsTime().Sub(j.Began).Seconds(); at > created[0].End && at < j.Audit {
				subject := subjectOf(e)
				lists := about[subject]
				lists[source] = append(lists[source], e.String())
				about[subject] = lists
			}
		}
	}
	for _, c := range calling(j.Calls, record.Subscribe) {
		if c.Node == record.Hub {
			add(streamed, eventsIn(c))
		}
	}
	add(posted, j.postedEvents(created[0].Response.(*pb.CreateWebhookResponse).Secret))
	for subject, lists := range sorted(about) {
		if !slices.Equal(lists[streamed], lists[posted]) {
			differing++
			j.breach(Webhooks, "%v has the events %v, and the webhook got %v", subject, lists[streamed], lists[posted])
		}
	}
	return differing
}

// subjectOf returns the thing within which an event keeps its order.
func subjectOf(e *pb.Event) thing {
	if o, known := outcomeOf(record.Hub, e); known {
		return o.thing
	}
	if ch := e.GetChannel(); ch != nil {
		return thing{record.Hub, "channel", ch.ChannelId}
	}
	return thing{record.Hub, "event", e.String()}
}

// postedEvents verifies the posts and drops the repeats, as the manual tells a server to.
func (j *judge) postedEvents(secret string) (events []*pb.Event) {
	bodies := map[string]string{}
	for _, post := range j.Posts {
		j.Seen["webhook posts"]++
		e, err := parsePost(post.Body)
		body, repeated := bodies[post.ID]
		switch {
		case post.Signature != signPost(secret, post):
			j.breach(Webhooks, "%v has a wrong signature", post)
		case err != nil: // as a gap does, for which no run gives a cause
			j.breach(Webhooks, "%v is no event: %v", post, err)
		case repeated && body != e.String():
			j.breach(Webhooks, "%v has the id of {%s}", post, body)
		case repeated:
			j.Seen["webhook posts: repeats"]++
		default:
			bodies[post.ID], events = e.String(), append(events, e)
		}
	}
	return events
}

// postedTimes counts the ids under which the hub has posted each event.
func (j *judge) postedTimes() map[string]int {
	times, ids := map[string]int{}, map[string]bool{}
	for _, post := range j.Posts {
		if e, err := parsePost(post.Body); err == nil && !ids[post.ID] {
			ids[post.ID] = true
			times[fmt.Sprint(record.Hub, e)]++
		}
	}
	return times
}

func signPost(secret string, post record.Post) string {
	key, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_")) // what is not base64 gives wrong signatures
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(post.ID + "." + post.Timestamp + "." + post.Body))
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

func parsePost(body string) (*pb.Event, error) {
	var parts struct {
		Type, Timestamp string
		Data            json.RawMessage
	}
	if err := json.Unmarshal([]byte(body), &parts); err != nil {
		return nil, err
	}
	e := &pb.Event{}
	return e, protojson.Unmarshal(fmt.Appendf(nil, `{"at":%q,%q:%s}`, parts.Timestamp, parts.Type, parts.Data), e)
}

package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// tokenText writes page tokens and cursors.
var tokenText = base64.RawURLEncoding

func (p *parser) token(field, value string) []byte {
	raw, err := tokenText.DecodeString(strings.TrimSpace(value))
	if err != nil {
		p.fail(field, "is not one that this node gave")
	}
	return raw
}

func (p *parser) pageSize(given int32) int {
	size := int(cmp.Or(given, MaxPageSize))
	if size < 1 || size > MaxPageSize {
		p.fail("page_size", "must be from 1 to %d", MaxPageSize)
	}
	return size
}

// pageRequest is what the requests for a list have in common.
type pageRequest interface {
	GetPageSize() int32
	GetPageToken() string
}

// time reads one that may be left out. Rows are keyed by nanoseconds since 1970, which bounds it.
func (p *parser) time(field string, given *timestamppb.Timestamp) time.Time {
	if given == nil {
		return time.Time{}
	}
	t := given.AsTime()
	if !given.IsValid() || t.Year() < 1970 || t.Year() > 2200 {
		p.fail(field, "must be between the years 1970 and 2200")
	}
	return t
}

func (p *parser) span(fromField string, from *timestamppb.Timestamp, untilField string, until *timestamppb.Timestamp) (f op.Filter) {
	f.From, f.Until = p.time(fromField, from), p.time(untilField, until)
	if until != nil && f.Until.Before(f.From) {
		p.fail(untilField, "is before %s", fromField)
	}
	return f
}

func (p *parser) statusName(status protoreflect.Enum) string {
	if status.Number() == 0 {
		return ""
	}
	if status.Descriptor().Values().ByNumber(status.Number()) == nil {
		p.fail("status", "%d is not a status", status.Number())
	}
	return StatusName(status)
}

func (p *parser) filter(request pageRequest) (f op.Filter) {
	switch r := request.(type) {
	case *pb.ListInvoicesRequest:
		f = p.span("created_from", r.CreatedFrom, "created_until", r.CreatedUntil)
		f.Status, f.ExternalID = p.statusName(r.Status), r.ExternalId
	case *pb.ListAuditLogRequest:
		f = p.span("from", r.From, "until", r.Until)
	case *pb.ListPaymentsRequest:
		f = p.span("created_from", r.CreatedFrom, "created_until", r.CreatedUntil)
		f.Status = p.statusName(r.Status)
	}
	return f
}

// onePage returns views of the page that r asks for, and the token of the next.
func onePage[T, V any](ctx context.Context, p *parser, r pageRequest,
	list func(context.Context, node.Page) (*node.Listing[T], error), view func(*T) V,
) (views []V, next string, err error) {
	page := node.Page{Size: p.pageSize(r.GetPageSize()), After: p.token("page_token", r.GetPageToken()), Filter: p.filter(r)}
	if p.err != nil {
		return nil, "", p.err
	}
	found, err := list(ctx, page)
	if err != nil {
		return nil, "", err
	}
	return each(found.Items, view), tokenText.EncodeToString(found.Next), nil
}

package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/app/auditlog"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/bolt/bip21"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	// settleTimeout is how long an answer waits for its charge to be corrected, so that the caller's next call has the room.
	settleTimeout = time.Second
	// The most bytes that a record keeps of one text, and of an invoice or a list.
	maxRecordedText = 200
	maxRecordedList = 2000
)

// auditedCall is a call that the audit log records.
type auditedCall struct {
	op.AuditRecord
	node    *node.Node
	request proto.Message
	// onlyLogged says that it is a payment's or an invoice's, and that the wallet's vault was full as it began.
	onlyLogged bool
}

// makesHistory lists the recorded methods that a wallet with a full vault refuses, unless they repeat an earlier call.
var makesHistory = []string{"PayInvoice", "PayLightningAddress", "PayOffer", "Keysend", "CreateInvoice"}

// audited returns nil for a call that is not recorded.
func audited(v *visit, n *node.Node, method string, request proto.Message) *auditedCall {
	invoice, _ := request.(*pb.CreateInvoiceRequest)
	address, _ := request.(*pb.NewAddressRequest)
	if !classOf(method).recorded() && invoice.GetBuyChannel() == nil && !address.GetSwapIn() {
		return nil
	}
	return &auditedCall{node: n, request: request, AuditRecord: op.AuditRecord{
		ID: rand.Uint64(), At: n.AuditDate(), Machine: n.Machine(), Caller: v.caller,
		Token: string(v.grant.scope), Method: method, Request: withoutQuery(method, describeFields(request.ProtoReflect())),
	}}
}

// begin returns the context in which the call goes on. One that gets no record or charge can begin nothing in that.
func (c *auditedCall) begin(ctx context.Context, named *op.Token) (context.Context, error) {
	switch c.onlyLogged = slices.Contains(makesHistory, c.Method) && c.node.VaultStatus().Full; {
	case c.onlyLogged:
		return node.AsIfFull(ctx), nil
	case named == nil:
		c.node.AuditSpool().Add(c.AuditRecord)
		return ctx, nil
	}
	return ctx, c.beginNamed(ctx, named)
}

// beginNamed waits for the control group, which may refuse the call.
func (c *auditedCall) beginNamed(ctx context.Context, named *op.Token) (err error) {
	begin := &op.BeginCall{Nonce: named.Nonce}
	switch {
	case !named.Unlimited && classOf(c.Method) != spendsNothing:
		c.Charge, begin.Most, err = chargeFor(named.Name, c.request)
		if err != nil {
			return err
		}
	case classOf(c.Method) != spendsNothing: // A revocation finds a splice by its outflow, and a later limit counts what has been spent.
		c.Charge, begin.Most = chargeWithoutLimit(named.Name, c.request)
	}
	begin.Record = c.AuditRecord
	if c.Charge != nil {
		if begin.Outflow, err = outflowOf(ctx, c.node, c.request); err != nil {
			return err
		}
	}
	begun, err := c.node.BeginCall(ctx, begin)
	if failure, ok := errors.AsType[*op.Error](err); ok && failure.Code == op.LimitExceeded {
		if freed, unreviewed := reviewOutflows(ctx, c.node, named.Name, time.Now()); unreviewed != nil {
			return op.Errorf(op.NoAnswer, "the token's earlier payments cannot be looked up now: %v", unreviewed)
		} else if freed {
			begun, err = c.node.BeginCall(ctx, begin)
		}
	}
	if err == nil && begun.Repeat {
		forbidRoutingFee(c.request)
	}
	return err
}

// end takes the call's answer, or else its failure.
func (c *auditedCall) end(ctx context.Context, answer any, failure *op.Error, log *slog.Logger) {
	if failure != nil {
		c.Outcome = failure.Code
	} else {
		c.Outcome = op.Succeeded
		c.Cost, c.Reference = resultOf(answer)
	}
	if c.onlyLogged && c.node.VaultStatus().Full { // It has begun nothing, and its retries must not use up the room for a close.
		log.Info("audit", auditlog.Attrs(&c.AuditRecord)...)
		return
	}
	c.node.AuditSpool().Add(c.AuditRecord)
	// Payments are too many for the process's log.
	if !slices.Contains([]string{"PayInvoice", "PayLightningAddress", "PayOffer", "Keysend", "SettleInvoice", "CancelInvoice"}, c.Method) {
		log.Info("audit", auditlog.Attrs(&c.AuditRecord)...)
	}
	if c.Charge != nil {
		ctx, cancel := context.WithTimeout(ctx, settleTimeout)
		defer cancel()
		_ = c.node.AuditSpool().Flush(ctx) // The spool goes on trying.
	}
}

var quotedQuery = regexp.MustCompile(`\?(?:[^"\\]|\\.)*"`)

// withoutQuery hides the secret that a webhook's URL may have there. The records of 0.4.0 have it stored.
func withoutQuery(method, request string) string {
	if method != "CreateWebhook" {
		return request
	}
	return quotedQuery.ReplaceAllString(request, `?..."`)
}

// unrecordedFields are secret, or say nothing about what was asked.
var unrecordedFields = []protoreflect.Name{"preimage", "token", "attempt_token", "history", "hints"}

// describeFields bounds each field by itself, so that padding one hides no other.
func describeFields(m protoreflect.Message) string {
	var parts []string
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if !m.Has(field) || slices.Contains(unrecordedFields, field.Name()) {
			continue
		}
		describe := describeValue
		if field.IsList() {
			describe = describeList
		}
		parts = append(parts, string(field.Name())+"="+describe(field, m.Get(field)))
	}
	return strings.Join(parts, " ")
}

func describeList(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	var items []string
	for i, size := 0, 0; i < value.List().Len(); i++ {
		if size > maxRecordedList {
			items = append(items, fmt.Sprintf("and %d more", value.List().Len()-i))
			break
		}
		items = append(items, describeValue(field, value.List().Get(i)))
		size += len(items[i]) + 1
	}
	return "[" + strings.Join(items, " ") + "]"
}

func describeValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch v := value.Interface().(type) {
	case string:
		most := maxRecordedText
		if field.Name() == "invoice" {
			most = maxRecordedList
		}
		quoted := strconv.QuoteToASCII(strings.Join(strings.Fields(payeeIn(field.Name(), v)), " "))
		if len(quoted) > most {
			return strings.TrimRight(quoted[:most], `\`) + `..."`
		}
		return quoted
	case protoreflect.Message:
		if at, ok := v.Interface().(*timestamppb.Timestamp); ok {
			return at.AsTime().Format(time.RFC3339)
		}
		return "{" + describeFields(v) + "}"
	case protoreflect.EnumNumber:
		if known := field.Enum().Values().ByNumber(v); known != nil {
			return string(known.Name())
		}
	}
	return value.String()
}

// payeeIn reduces a bitcoin: URI or a web link to the part that the field pays, which a long label could otherwise push out of the record.
func payeeIn(field protoreflect.Name, value string) string {
	if field != "address" && field != "invoice" {
		return value
	}
	code := destination.Classify(value)
	if code.Kind != destination.URI {
		return code.Text
	}
	switch uri, _ := bip21.Parse(code.Text); field {
	case "address":
		return cmp.Or(uri.Address, value)
	case "invoice":
		return cmp.Or(uri.Lightning, value)
	}
	return value
}

func (s *service) ListAuditLog(ctx context.Context, r *pb.ListAuditLogRequest) (*pb.ListAuditLogResponse, error) {
	records, next, err := onePage(ctx, s.parser(), r, func(ctx context.Context, page node.Page) (*node.Listing[op.AuditRecord], error) {
		return s.node.AuditLog(ctx, strings.TrimSpace(r.TokenName), page)
	}, func(r *op.AuditRecord) *pb.AuditRecord {
		return &pb.AuditRecord{
			At: timestamp(r.At), TokenName: r.Token, Method: r.Method, Request: withoutQuery(r.Method, r.Request), Outcome: string(r.Outcome),
			CostMsat: int64(r.Cost), Reference: r.Reference, Machine: int32(r.Machine), Caller: r.Caller,
		}
	})
	return &pb.ListAuditLogResponse{Records: records, NextPageToken: next}, err
}

func (s *service) PruneAuditLog(ctx context.Context, r *pb.PruneAuditLogRequest) (*pb.PruneAuditLogResponse, error) {
	p := s.parser()
	return ask(ctx, p, s.node.PruneAuditLog, new(p.time("before", r.Before)), func(count *int64) *pb.PruneAuditLogResponse {
		return &pb.PruneAuditLogResponse{Records: *count}
	})
}

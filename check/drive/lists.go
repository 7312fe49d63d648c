package drive

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// readLists reads a node's payments, invoices and export, whole and then narrowed. Each span begins and ends at one of their times.
func (c client) readLists(n *rig.Node) {
	payments := answer[*pb.ListPaymentsResponse](c.need(n, &pb.ListPaymentsRequest{})).GetPayments()
	invoices := answer[*pb.ListInvoicesResponse](c.need(n, &pb.ListInvoicesRequest{})).GetInvoices()
	entries := answer[*pb.ExportBooksResponse](c.need(n, &pb.ExportBooksRequest{})).GetEntries()
	if n != c.rig.Hub {
		c.need(n, &pb.ListHistoryRequest{PageSize: 37})
	}
	requests := []proto.Message{
		&pb.ListPaymentsRequest{Status: pb.PaymentStatus_PAYMENT_STATUS_FAILED, PageSize: 50},
		&pb.ListInvoicesRequest{Status: pb.InvoiceStatus_INVOICE_STATUS_CANCELLED, PageSize: 50},
	}
	if from, until := span(c, payments, (*pb.Payment).GetCreatedAt); from != nil {
		requests = append(requests, &pb.ListPaymentsRequest{CreatedFrom: from, CreatedUntil: until, PageSize: 100})
	}
	if from, until := span(c, invoices, (*pb.Invoice).GetCreatedAt); from != nil {
		requests = append(requests,
			&pb.ListInvoicesRequest{CreatedFrom: from, CreatedUntil: until, Status: pb.InvoiceStatus_INVOICE_STATUS_PAID, PageSize: 100},
			&pb.ListInvoicesRequest{ExternalId: externalID(c.IntN(externalIDs))})
	}
	if from, until := span(c, entries, (*pb.Entry).GetAt); from != nil {
		requests = append(requests, &pb.ExportBooksRequest{From: from, Until: until})
	}
	for _, request := range requests {
		c.fork(record.Narrowed).need(n, request)
	}
}

// span draws the times of two items, the earlier first. They are nil if the draw gives only one time.
func span[T any](c client, items []T, at func(T) *timestamppb.Timestamp) (from, until *timestamppb.Timestamp) {
	if len(items) == 0 {
		return nil, nil
	}
	from, until = at(pick(c, items)), at(pick(c, items))
	switch from.AsTime().Compare(until.AsTime()) {
	case 0:
		return nil, nil
	case 1:
		return until, from
	}
	return from, until
}

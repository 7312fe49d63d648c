package op

// Glances reports whether a request only reads what is stored, so that a group may answer it from an old block.
func Glances(request any) bool {
	switch request.(type) {
	case *GetTotals, *GetWallet, *ListChannels, *ListPeers, *ListSplices, *ListRows, *ListWalletTxs, *GetPayment, *GetInvoice, *GetEventSpan, *ReadEvents,
		*CheckToken, *ListAuditLog, *GetDuty:
		return true
	}
	return false
}

// IsRoutine reports whether a request is one that a node gets without serving anybody: as it starts, is looked at, and stops.
func IsRoutine(request any) bool {
	switch r := request.(type) {
	case *Scoped:
		return IsRoutine(r.Request)
	case *GetCensus, *GetLoad, *GetRecovery, *GetBooks, *LogTransit, *GetTransit, *ListSettlements, *EndHolds, *SetForeground, *ListTokens, *RecordCalls:
		return true
	}
	return Glances(request)
}

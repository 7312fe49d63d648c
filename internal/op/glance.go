package op

// Glances reports whether a request only reads what is stored, so that a group may answer it from an old block.
func Glances(request any) bool {
	switch request.(type) {
	case *GetTotals, *GetWallet, *ListChannels, *ListPeers, *ListSplices, *ListRows, *ListWalletTxs, *GetPayment, *GetInvoice, *GetEventSpan, *ReadEvents:
		return true
	}
	return false
}

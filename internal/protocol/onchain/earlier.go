package onchain

// ByEarlierState reports whether the close is a commitment of ours that this state has revoked. An older copy of the node has published it.
func (c *Monitor) ByEarlierState() bool {
	closed, u := &c.state.Close, c.state.Unread
	return closed.Kind == Unknown && u != nil && u.Ours && u.TxID == closed.TxID && closed.Number < c.snap.Ours.Number
}

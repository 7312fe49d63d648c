package lnwire

// PeerStorage asks the receiver to keep a blob, in place of the last.
type PeerStorage struct {
	Blob []byte
	Extension
}

// Type implements Message.
func (*PeerStorage) Type() Type { return TypePeerStorage }

func (m *PeerStorage) layout(c *Coder) { c.Var(&m.Blob) }

// PeerStorageRetrieval gives the blob back, before any channel_reestablish.
type PeerStorageRetrieval struct {
	Blob []byte
	Extension
}

// Type implements Message.
func (*PeerStorageRetrieval) Type() Type { return TypePeerStorageRetrieval }

func (m *PeerStorageRetrieval) layout(c *Coder) { c.Var(&m.Blob) }

package replica

import "context"

// OwnsItsDirectory reports whether a restart would take the directory for the machine's own.
func (h *Host) OwnsItsDirectory() bool { return !h.wasCopied() }

// ClaimAndDie is an AddMember that gets no further than the control group's log.
func (h *Host) ClaimAndDie(ctx context.Context, mesh, peer string) error {
	_, _, err := h.claimNumber(ctx, &claim{Mesh: mesh, Peer: peer, From: len(h.Members())})
	return err
}

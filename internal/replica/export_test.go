package replica

// OwnsItsDirectory reports whether a restart would take the directory for the machine's own.
func (h *Host) OwnsItsDirectory() bool { return !h.wasCopied() }

package replica

// Imprint is the directory's, on a node of one machine. In a cluster the other replicas tell an old disk.
func (h *Host) Imprint() uint64 {
	if h.Machines() > 1 {
		return 0
	}
	return h.dir.Imprint()
}

package migrate

// Format 6 has the state of a channel's parts among the channel's own fields. Each field keeps its number as it moves.
func init() {
	const (
		stage, closing, doubts                = 5, 25, 32
		splicing, fees, deadlines, resolution = 50, 51, 52, 53
		onChain                               = 5
	)
	reshape("channel.slowState", func(f fields) {
		for part, numbers := range map[int][]int{splicing: {11, 12, 22, 26, 27, 28, 29}, fees: {13, 14, 15, 16}, deadlines: {17}} {
			for _, n := range numbers {
				f.move(path{n}, path{part, n})
			}
		}
		f.move(path{doubts, 3}, path{deadlines, 41}) // Spell, now Run

		// Forfeited to Rescan are zero until the channel is on chain.
		for n := 14; n <= 21; n++ {
			f.move(path{closing, n}, path{resolution, n})
		}
		if get[uint8](f, path{stage}) != onChain {
			f.drop(path{resolution})
		} else if f[resolution] == nil {
			f.set(path{resolution}, fields{})
		}
	})
}

package migrate

// Format 6 has the fields of a channel's splicing.State among the channel's own. They keep their numbers.
func init() {
	const splicing = 50
	reshape("channel.slowState", func(f fields) {
		for _, n := range []int{11, 12, 22, 26, 27, 28, 29} {
			f.move(path{n}, path{splicing, n})
		}
	})
}

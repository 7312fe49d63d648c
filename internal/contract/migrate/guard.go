package migrate

// Format 6 has the fields of a channel's recovery.Guard among those of its close and its doubts.
func init() {
	const closing, doubts, guard = 25, 32, 40
	reshape("channel.slowState", func(f fields) {
		f.move(path{doubts, 1}, path{guard, 1})  // Epoch
		f.move(path{doubts, 2}, path{guard, 3})  // Confirmed
		f.move(path{closing, 6}, path{guard, 4}) // Behind, now Proved
		f.move(path{closing, 8}, path{guard, 5}) // AskUntil
		f.move(path{closing, 9}, path{guard, 6}) // LeftToPeer
	})
}

package migrate

// Answers go to a slot's present owner, so these no longer name a shard.
func init() {
	reshape("letters.Mustered", func(f fields) { f.drop(path{2}) })
	reshape("control.asker", func(f fields) { f.drop(path{1}) })
}

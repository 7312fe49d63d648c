package migrate

// BeforeInBatchesOf is Before with another budget for each record.
var BeforeInBatchesOf = before

// UnknownReshapes lists the names that were given to reshape and are not in format6.txt.
func UnknownReshapes() (names []string) {
	for name := range reshapes {
		if oldStructs()[name] == nil {
			names = append(names, name)
		}
	}
	return names
}

package migrate

// BeforeInBatchesOf is Before with another budget for each record.
var BeforeInBatchesOf = before

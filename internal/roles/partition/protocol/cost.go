package protocol

// baseCostBytes is the body whose records take as much CPU time as a request without any.
const baseCostBytes = 4 << 10

// ComputeCost returns what a request with a decompressed body of bodyBytes takes of the share of its caller.
func ComputeCost(bodyBytes int) int64 { return baseCostBytes + int64(bodyBytes) }

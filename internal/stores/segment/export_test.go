package segment

const (
	MinFilterBlockCount = minFilterBlockCount
	MinFilterHashCount  = minFilterHashCount
)

type (
	CountIndex = countIndex
	TimeIndex  = timeIndex
)

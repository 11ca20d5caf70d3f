package countindex

const (
	MaxServiceTextBytes   = maxServiceTextBytes
	MaxUnorderedPageCount = maxUnorderedPageCount
)

var (
	EncodeServiceName = encodeServiceName
	GetServiceValue   = getServiceValue
)

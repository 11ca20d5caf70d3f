//go:build !amd64

package inflate

// decodeAwayFromEnds has only an amd64 version.
func (*decoder) decodeAwayFromEnds(*codes) (isFinished bool, err error) { return false, nil }

//go:build !amd64

package countindex

import "github.com/torvik/tombline/internal/stores/segment/celltable"

func findVectorServiceWords(*[celltable.BlockBytes]byte, uint32) uint64 {
	panic("no vector instructions")
}

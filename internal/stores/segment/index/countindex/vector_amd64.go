package countindex

import (
	"github.com/torvik/tombline/internal/stores/segment/celltable"
)

// findVectorServiceWords is findServiceWords. It requires only encoding.HasVectors.
//
//go:noescape
func findVectorServiceWords(block *[timeBlockBytes]byte, service uint32) uint64

// timeBlockBytes is the size of a block for the assembly code.
const timeBlockBytes = celltable.BlockBytes

//go:build !amd64

package celltable

func measureSealedBlocks([]byte, int64) int { panic("no vector instructions") }

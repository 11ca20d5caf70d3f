//go:build !linux

package bench

import (
	"errors"
	"os"
)

func readPreciseCPUSeconds(int) (float64, error) { return 0, errors.ErrUnsupported }
func evictFile(*os.File) error                   { return errors.ErrUnsupported }
func listAllowedCPUs() ([]int, error)            { return nil, errors.ErrUnsupported }

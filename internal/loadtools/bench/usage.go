package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/stores/segment"
)

// usage is what the nodes of a cluster have used, at one time or between two.
type usage struct {
	seconds, cpuSeconds float64
	// The others count only the storage nodes. They include the reads and writes of sockets.
	storageCPUSeconds, readCount, writtenBytes float64
	// diskReadBytes missed the page cache.
	diskReadBytes float64
}

// subtract returns u less factor times other.
func (u usage) subtract(other usage, factor float64) usage {
	return usage{
		u.seconds - factor*other.seconds, u.cpuSeconds - factor*other.cpuSeconds, u.storageCPUSeconds - factor*other.storageCPUSeconds,
		u.readCount - factor*other.readCount, u.writtenBytes - factor*other.writtenBytes, u.diskReadBytes - factor*other.diskReadBytes,
	}
}

// readProcessField returns the number after "name:" in the file fileName of the process pid.
func readProcessField(pid int, fileName, name string) (value float64, err error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, fileName))
	if err == nil {
		_, rest, _ := strings.Cut("\n"+string(content), "\n"+name+":")
		_, err = fmt.Sscan(rest, &value)
	}
	return value, err
}

func readPeakResidentBytes(pids []int) (largest float64, _ error) {
	for _, pid := range pids {
		kibibytes, err := readProcessField(pid, "status", "VmHWM")
		if err != nil {
			return 0, err
		}
		largest = max(largest, kibibytes*1024)
	}
	return largest, nil
}

func (c *cluster) readUsage() (usage, error) {
	total := usage{seconds: float64(time.Now().UnixMicro()) / 1e6}
	for index, node := range c.nodes {
		cpuSeconds, err := readPreciseCPUSeconds(node.PID)
		readCount, readError := readProcessField(node.PID, "io", "syscr")
		writtenBytes, writeError := readProcessField(node.PID, "io", "wchar")
		diskReadBytes, diskError := readProcessField(node.PID, "io", "read_bytes")
		if err := errors.Join(err, readError, writeError, diskError); err != nil {
			return total, fmt.Errorf("read the usage of node %s: %w", node.Name, err)
		}
		if total.cpuSeconds += cpuSeconds; index >= collectorCount {
			total.storageCPUSeconds, total.readCount, total.writtenBytes = total.storageCPUSeconds+cpuSeconds, total.readCount+readCount, total.writtenBytes+writtenBytes
			total.diskReadBytes += diskReadBytes
		}
	}
	return total, nil
}

// measureUsage returns what c uses during action.
func (c *cluster) measureUsage(action func() error) (usage, error) {
	before, err := c.readUsage()
	if err == nil {
		err = action()
	}
	if err != nil {
		return usage{}, err
	}
	after, err := c.readUsage()
	return after.subtract(before, 1), err
}

func sumCPUSeconds(pids []int) (total float64, _ error) {
	for _, pid := range pids {
		seconds, err := readPreciseCPUSeconds(pid)
		if err != nil {
			return 0, err
		}
		total += seconds
	}
	return total, nil
}

// walkFiles calls visit for each file below directory. It ignores those that are removed meanwhile.
func walkFiles(directory string, visit func(path string) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = visit(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// walkStoredFiles is walkFiles for the storage nodes.
func (c *cluster) walkStoredFiles(visit func(path string) error) error {
	for _, node := range c.nodes[collectorCount:] {
		if err := walkFiles(node.DataDirectory, visit); err != nil {
			return err
		}
	}
	return nil
}

// evictPath makes the next reads of a file go to the disk, except for the pages that a process has mapped.
func evictPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(evictFile(file), file.Close())
}

func (c *cluster) evictStoredFiles() error { return c.walkStoredFiles(evictPath) }

// measureFiles returns the number of segments of the storage nodes, and the size of all their files.
func (c *cluster) measureFiles() (segmentCount, sizeBytes float64, err error) {
	err = c.walkStoredFiles(func(path string) error {
		info, err := os.Stat(path)
		if err == nil {
			sizeBytes += float64(info.Size())
		}
		if strings.HasSuffix(path, segment.FileSuffix) {
			segmentCount++
		}
		return err
	})
	return segmentCount, sizeBytes, err
}

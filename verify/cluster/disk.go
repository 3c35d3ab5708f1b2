// Nodes as folders: emptying, copying, rolling back and searching them.

package cluster

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Wipe kills the nodes and leaves each an empty folder.
func (nodes Nodes) Wipe() error {
	nodes.Kill()
	for _, n := range nodes {
		if err := errors.Join(os.RemoveAll(n.Data()), os.MkdirAll(n.Data(), 0o700)); err != nil {
			return err
		}
	}
	return nil
}

// SaveImage copies each node's folder as it is at one instant, like a snapshot of a virtual disk.
// A node is frozen for the length of its copy. An earlier image is replaced.
func (nodes Nodes) SaveImage() error {
	for _, n := range nodes {
		Nodes{n}.Freeze()
		err := errors.Join(replaceFolder(n.image(), n.Data()), copyFile(n.image()+".toml", n.config()))
		Nodes{n}.Thaw()
		if err != nil {
			return err
		}
	}
	return nil
}

// RollBack kills the nodes and puts back the folders that SaveImage copied.
func (nodes Nodes) RollBack() error {
	nodes.Kill()
	for _, n := range nodes {
		if err := replaceFolder(n.Data(), n.image()); err != nil {
			return err
		}
		if n.machine != "" {
			if err := copyFile(n.config(), n.image()+".toml"); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Node) image() string { return filepath.Join(n.dir, "images", n.Name) }

func replaceFolder(target, source string) error {
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	return os.CopyFS(target, os.DirFS(source))
}

// File is a regular file in a node's folder.
type File struct {
	Path    string
	Size    int64
	Changed time.Time
}

// IsSegment tells a piece of the log, headers or values, from metadata and indexes.
func (f File) IsSegment() bool {
	return filepath.Ext(f.Path) == ".segment" || filepath.Ext(f.Path) == ".values"
}

// Files lists the node's folder, in order of path. Files that vanish meanwhile are left out.
func (n *Node) Files() []File { return filesBelow(n.Data()) }

// Bucket is the folder that stands for the node's bucket. It needs Options.ColdStorage.
func (n *Node) Bucket() string { return filepath.Join(n.buckets, n.Name) }

// Objects lists what the node has in cold storage, if it has any.
func (n *Node) Objects() []File {
	if n.buckets == "" {
		return nil
	}
	return filesBelow(n.Bucket())
}

// DecryptObject returns what the node's own keys decrypt of one of its objects.
func (n *Node) DecryptObject(object File) []byte {
	content, _ := os.ReadFile(object.Path)
	return Decrypt(content, filepath.Join(n.Data(), "object"))
}

func filesBelow(folder string) (files []File) {
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				files = append(files, File{path, info.Size(), info.ModTime()})
			}
		}
		return nil
	})
	return files
}

// DiskBytes is the total length of the node's files.
func (n *Node) DiskBytes() (total int64) {
	for _, file := range n.Files() {
		total += file.Size
	}
	return total
}

// FilesHolding names those of the nodes' files, objects and logs in which the bytes occur, in the clear or
// encrypted under a keeper's own keys.
func (nodes Nodes) FilesHolding(needle []byte) (paths []string) {
	for _, n := range nodes {
		for _, file := range append(n.Files(), File{Path: n.Log()}) {
			if bytes.Contains(ReadDecrypted(file.Path), needle) {
				paths = append(paths, file.Path)
			}
		}
		for _, object := range n.Objects() {
			content, _ := os.ReadFile(object.Path)
			if bytes.Contains(content, needle) || bytes.Contains(n.DecryptObject(object), needle) {
				paths = append(paths, object.Path)
			}
		}
	}
	return paths
}

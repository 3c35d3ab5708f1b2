// Package kubernetes runs Kubernetes on blindlog. These imports keep what its storage tests need in go.mod.
package kubernetes

import (
	_ "k8s.io/apiserver/pkg/storage/cacher"
	_ "k8s.io/apiserver/pkg/storage/etcd3"
)

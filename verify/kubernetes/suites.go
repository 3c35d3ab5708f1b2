// Package kubernetes runs Kubernetes on blindlog. This import keeps what its storage tests need in go.mod.
package kubernetes

import _ "k8s.io/apiserver/pkg/storage/etcd3"

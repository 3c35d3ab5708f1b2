#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
double now(){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
int main(int c,char**v){long F=atol(v[1]),L=768<<20;int s=open("/dev/shm/store/s",O_RDWR|O_CREAT,0600),d=open("/dev/shm/store/d",O_RDWR|O_CREAT,0600);
char*b=aligned_alloc(4096,2<<20),*o=aligned_alloc(4096,2<<20);memset(b,1,2<<20);memset(o,1,2<<20);for(long a=0;a<L;a+=2<<20){pwrite(s,b,2<<20,a);pwrite(d,b,2<<20,a);}
char*n[]={"pread+memcpy+pwrite","pread packed+pwrite","copy_file_range","mmap+pwritev","mmap+populate+pwritev","preadv+pwrite"};
for(int r=0;r<2;r++)for(int m=0;m<6;m++){srand(1);double t=now();long to=0,fill=0,k=0;struct iovec io[1024];char*map=0;
if(m==3||m==4)map=mmap(0,L,PROT_READ,MAP_SHARED|(m==4?MAP_POPULATE:0),s,0);long first=0,last=0;
for(long a=0;a<L-200*F;){long run=F;while(rand()%100<50&&run<20*F)run+=F;long gap=F;while(rand()%100<55)gap+=F;
if(m==0){pread(s,b+a%(256<<10),run,a);memcpy(o+fill,b+a%(256<<10),run);}
if(m==1)pread(s,o+fill,run,a);
if(m==2){long x=a,y=to;if(copy_file_range(s,&x,d,&y,run,0)!=run){perror("c");break;}to+=run;}
if(map)io[k++]=(struct iovec){map+a,run};
if(m==5){ if(k&&a-last>4096){preadv(s,io,k,first);k=0;} if(!k)first=a;else io[k++]=(struct iovec){b,a-last}; io[k++]=(struct iovec){o+fill,run};last=a+run;}
if(m!=2&&(fill+=run)>=256<<10){if(m==5){preadv(s,io,k,first);}if(map)pwritev(d,io,k,to);else pwrite(d,o,fill,to);to+=fill;fill=k=0;}
a+=run+gap;}
if(map)munmap(map,L);printf("%ld %-24s %.3f us/KB\n",F,n[m],(now()-t)/(to/1000.));}
unlink("/dev/shm/store/s");unlink("/dev/shm/store/d");}

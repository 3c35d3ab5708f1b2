#[derive(Clone)] struct F{v:Vec<(u32,u32)>,bytes:f64,live:f64,made:f64} // (born,dies)
#[derive(Clone,Copy,Debug)] struct P{real:bool,pw:f64,fill:f64,cut:f64,mode:u8}
fn trace(n:usize,w:usize,th:f64)->Vec<u32>{let p=n/10;let mut c=vec![];let mut s=0.;for r in 1..=p{s+=(r as f64).powf(-th);c.push(s)}
let mut x=88172645463325252u64;let mut r=||{x^=x<<13;x^=x>>7;x^=x<<17;x};let mut last:Vec<usize>=(0..n).collect();let mut d=vec![u32::MAX;n+w];
for t in n..n+w{let u=(r()>>11) as f64/(1u64<<53) as f64*s;let k=c.partition_point(|&y|y<u).min(p-1)*7919%p*10+(r()%10) as usize;d[last[k]]=t as u32+1600;last[k]=t;}d}
fn run(d:&[u32],n:usize,fb:usize,allow:f64,p:P,from:usize,to:usize)->(f64,f64,f64){let fbf=fb as f64;let mut fs:Vec<F>=vec![];let (mut cp,mut cut,mut gs,mut gn)=(0.,0.,0.,0.);let step=n/16;let mut next=0;let mut t=0;
while t+step<n+to{t+=step;while next+fb<=t{fs.push(F{v:(next..next+fb).map(|i|(i as u32,d[i])).collect(),bytes:fbf,live:fbf,made:(next+fb/2) as f64});next+=fb}
for f in &mut fs{f.v.retain(|x|x.1>t as u32);f.live=f.v.len() as f64}
fs.retain(|f|f.live>0.);
loop{let g:f64=fs.iter().map(|f|f.bytes-f.live).sum();if g<=allow{if t>n+from{gs+=g;gn+=1.}break}
let mut best=(0.,0,0,false);
for a in 0..fs.len(){let(mut b,mut c,mut ag)=(0.,0.,0.);for l in a..fs.len().min(a+16){b+=fs[l].bytes+if l>a{fbf/128.}else{0.};c+=fs[l].live;if c>fbf||l>a&&b>4.5*fbf{break}
let age=|i:usize|if p.real{(t as f64-fs[i].v[fs[i].v.len()/2].0 as f64).powf(p.pw)}else{((fs.len()-i) as f64).powf(p.pw)};
ag+=age(l)*(fs[l].bytes-fs[l].live);
let fr=b-c*17./16.;
if fr*8.>c{let s=if p.mode==0{fr*age(l)}else{ag*fr/(b-c)}/(c/fbf+p.cut);if s>best.0{best=(s,a,l,false)}}
if let Some(o)=fs.get(l+1){let gv=fbf-c;let fr=b-fbf*17./16.;if gv<o.live&&(fr*8.>fbf||p.mode==2)&&(o.bytes-o.live)*8.>o.live{
let s=if p.mode==0{(fr+gv/o.live*o.bytes)*age(l)}else{ag+gv/o.live*(o.bytes-o.live)*age(l+1)}/(1.+p.fill);if s>best.0{best=(s,a,l,true)}}}}}
let(s,a,l,don)=best;if s==0.{break}
let mut v:Vec<_>=fs[a..=l].iter().flat_map(|f|f.v.clone()).collect();
if don{let k=fb-v.len();let o=&mut fs[l+1];v.extend(o.v.drain(..k));o.live-=k as f64}
let z=v.len() as f64;if t>n+from{cp+=z;if !don{cut+=z.min(fbf-z)}}
fs.splice(a..=l,[F{v,bytes:z,live:z,made:t as f64}]);}}
let w=(to-from) as f64;(cp/w,cut/w,gs/gn/allow)}
fn main(){let cases=[(10000,0.99,5900.,10000,40000),(10000,0.99,5900.,40000,400000),(20000,0.99,11000.,20000,100000),(20000,0.99,11000.,100000,800000),(70000,0.99,46000.,200000,1000000),(10000,0.0,5900.,40000,200000),(10000,1.3,5900.,40000,400000)];
let ts:Vec<_>=cases.iter().map(|c|trace(c.0,c.4,c.1)).collect();
let mut ps=vec![P{real:false,pw:0.75,fill:0.25,cut:0.5,mode:0}];
for mode in [0,1]{for real in [false,true]{for pw in [0.5,0.75,1.0]{for (fill,cut) in [(0.25,0.5),(0.05,0.15),(0.,0.02)]{ps.push(P{real,pw,fill,cut,mode})}}}}
for p in ps{print!("{} {:5} {:4} {:4} {:4}",p.mode,p.real,p.pw,p.fill,p.cut);for(c,d) in cases.iter().zip(&ts){let r=run(d,c.0,810,c.2,p,c.3,c.4);print!(" | {:.2} {:.2} {:.2}",r.0,r.1,r.2)}println!()}}
